stripecache_add_component(bench DEPENDENCIES stripecache_admin stripecache_client
                                             stripecache_local_cluster isal lz4 zstd)
