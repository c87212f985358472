find_package(nlohmann_json REQUIRED)
stripecache_add_component(
  controller
  DEPENDENCIES stripecache_access stripecache_http_client nlohmann_json::nlohmann_json
               spdlog::spdlog
  TEST_DEPENDENCIES stripecache_client stripecache_node stripecache_simulated_network)
