if(STRIPECACHE_BUILD_TESTS)
  add_executable(fault_check fault_check_main.cc fault_injector.cc workload.cc)
  target_link_libraries(fault_check PRIVATE stripecache_cli stripecache_history spdlog::spdlog)
endif()
