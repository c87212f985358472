stripecache_add_component(node DEPENDENCIES stripecache_access stripecache_protocol stripecache_storage spdlog::spdlog
                               TEST_DEPENDENCIES stripecache_simulated_network)

# Resident code counts against a node's --memory. Gets and sets spend little time in these
# directories, which are 0.9 MB smaller with -Os. See journal/cpu-per-message.md.
if(NOT STRIPECACHE_SANITIZERS)
  file(GLOB coordination_sources CONFIGURE_DEPENDS maintenance/*.cc membership/*.cc reload/*.cc)
  list(FILTER coordination_sources EXCLUDE REGEX "_test\\.cc$")
  set_source_files_properties(${coordination_sources} PROPERTIES COMPILE_OPTIONS
                                                                 "$<$<CONFIG:Release>:-Os>")
endif()
