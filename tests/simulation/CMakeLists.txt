if(NOT STRIPECACHE_BUILD_TESTS)
  return()
endif()

add_library(stripecache_simulated_network STATIC simulated_network.cc)
target_include_directories(stripecache_simulated_network PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stripecache_simulated_network PUBLIC stripecache_protocol absl::btree)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE stripecache_simulated_network GTest::gmock
                                              GTest::gtest_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
