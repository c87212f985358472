find_package(CLI11 REQUIRED)

add_executable(roofline roofline_main.cc)
target_link_libraries(roofline PRIVATE stripecache_bench CLI11::CLI11)

add_executable(fan_out_roofline fan_out_main.cc)
target_link_libraries(fan_out_roofline PRIVATE stripecache_net CLI11::CLI11)
