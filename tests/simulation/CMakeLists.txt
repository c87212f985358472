if(NOT STRIPECACHE_BUILD_TESTS)
  return()
endif()

# Separate from the rest, because the unit tests of lower layers use it.
add_library(stripecache_simulated_network STATIC simulated_network.cc)
target_include_directories(stripecache_simulated_network PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stripecache_simulated_network PUBLIC stripecache_protocol)

stripecache_add_component(
  simulation DEPENDENCIES stripecache_client stripecache_controller stripecache_history
                          stripecache_node stripecache_simulated_network)
get_target_property(sources stripecache_simulation SOURCES)
list(FILTER sources EXCLUDE REGEX "simulated_network\\.cc$")
set_target_properties(stripecache_simulation PROPERTIES SOURCES "${sources}")

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE stripecache_cli stripecache_simulation)

# A scripted execution has one thread, so it can have no data race. The random seeds have several.
if(STRIPECACHE_SANITIZERS STREQUAL "thread")
  set_target_properties(simulation_test PROPERTIES SOURCES simulation_test.cc)
endif()
