stripecache_add_component(commands DEPENDENCIES stripecache_bench stripecache_cli)

add_executable(stripecache-tools stripecache_tools_main.cc)
target_link_libraries(stripecache-tools PRIVATE stripecache_commands)
set_target_properties(stripecache-tools PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${CMAKE_BINARY_DIR}/lib/stripecache)
