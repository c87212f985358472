stripecache_add_component(client DEPENDENCIES stripecache_compression stripecache_protocol
                          TEST_DEPENDENCIES stripecache_simulation)
