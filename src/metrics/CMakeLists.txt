stripecache_add_component(metrics DEPENDENCIES stripecache_admin stripecache_controller
                                               stripecache_node civetweb prometheus-cpp-core)
