if(STRIPECACHE_BUILD_TESTS)
  stripecache_add_component(fault DEPENDENCIES stripecache_cli stripecache_history
                                               stripecache_local_cluster spdlog::spdlog)
  add_executable(fault_check fault_check_main.cc)
  target_link_libraries(fault_check PRIVATE stripecache_fault)
endif()
