if(NOT STRIPECACHE_BUILD_TESTS)
  return()
endif()

stripecache_add_component(fuzz DEPENDENCIES stripecache_simulation)

if(STRIPECACHE_SANITIZERS MATCHES "fuzzer-no-link")
  foreach(name connection message)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_libraries(${name}_fuzzer PRIVATE stripecache_fuzz)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endforeach()
endif()
