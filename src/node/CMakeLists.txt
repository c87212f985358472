stripecache_add_component(node DEPENDENCIES stripecache_access stripecache_protocol stripecache_storage spdlog::spdlog
                               TEST_DEPENDENCIES stripecache_simulated_network)
