find_package(CLI11 REQUIRED)

add_executable(roofline roofline_main.cc)
target_link_libraries(roofline PRIVATE stripecache_bench CLI11::CLI11)
