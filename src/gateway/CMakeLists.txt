stripecache_add_component(gateway DEPENDENCIES stripecache_client spdlog::spdlog)

if(STRIPECACHE_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(resp_fuzzer resp_fuzzer.cc)
  target_link_libraries(resp_fuzzer PRIVATE stripecache_gateway)
  target_link_options(resp_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
