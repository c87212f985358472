stripecache_add_component(client DEPENDENCIES stripecache_protocol absl::strings
                          TEST_DEPENDENCIES stripecache_simulation)
