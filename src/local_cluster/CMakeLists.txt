find_package(nlohmann_json REQUIRED)
stripecache_add_component(local_cluster DEPENDENCIES stripecache_protocol
                                                     nlohmann_json::nlohmann_json)
