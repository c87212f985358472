if(STRIPECACHE_BUILD_TESTS)
  stripecache_add_component(history DEPENDENCIES stripecache_common)
  target_include_directories(stripecache_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)
endif()
