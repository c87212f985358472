stripecache_add_component(
  metrics DEPENDENCIES stripecache_admin stripecache_controller stripecache_node event_core
                       event_extra prometheus-cpp-core)
