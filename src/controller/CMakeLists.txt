find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

stripecache_add_component(
  controller
  DEPENDENCIES stripecache_protocol spdlog::spdlog nlohmann_json::nlohmann_json PkgConfig::httplib
  TEST_DEPENDENCIES stripecache_node stripecache_simulated_network)
