stripecache_add_component(gateway DEPENDENCIES stripecache_client spdlog::spdlog)

# Always compiled, so that it stays current and the linter covers it.
add_library(resp_fuzzer_objects OBJECT resp_fuzzer.cc)
target_link_libraries(resp_fuzzer_objects PUBLIC stripecache_gateway)
if(STRIPECACHE_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(resp_fuzzer)
  target_link_libraries(resp_fuzzer PRIVATE resp_fuzzer_objects)
  target_link_options(resp_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
