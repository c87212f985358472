stripecache_add_component(net DEPENDENCIES stripecache_common nettle spdlog::spdlog)
