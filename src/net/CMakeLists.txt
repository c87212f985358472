stripecache_add_component(net DEPENDENCIES stripecache_common hogweed nettle spdlog::spdlog)
