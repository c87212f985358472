find_package(CLI11 REQUIRED)
stripecache_add_component(
  cli
  DEPENDENCIES
    CLI11::CLI11
    stripecache_admin
    stripecache_client
    stripecache_gateway
    stripecache_metrics
)

add_executable(stripecache stripecache_main.cc)
target_link_libraries(stripecache PRIVATE stripecache_cli)
add_dependencies(stripecache http_client stripecache-s3-gateway stripecache-tools)
