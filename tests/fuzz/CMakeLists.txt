if(NOT STRIPECACHE_BUILD_TESTS)
  return()
endif()

stripecache_add_component(fuzz DEPENDENCIES stripecache_simulation)

find_package(OpenSSL 3 REQUIRED)
target_include_directories(stripecache_fuzz SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})

if(STRIPECACHE_SANITIZERS MATCHES "fuzzer-no-link")
  foreach(name connection message tls)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_libraries(${name}_fuzzer PRIVATE stripecache_fuzz)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endforeach()
endif()
