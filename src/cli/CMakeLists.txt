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
# Resident code counts against a node's --memory. The linker keeps the first copy of each template,
# so with the node's objects first, a node maps 1.1 MB less of the other commands' pages.
foreach(component node storage protocol placement access net coding common)
  target_sources(stripecache PRIVATE $<TARGET_OBJECTS:stripecache_${component}>)
endforeach()
target_link_libraries(stripecache PRIVATE stripecache_cli)
add_dependencies(stripecache http_client stripecache-s3-gateway stripecache-tools)
