find_package(benchmark REQUIRED)

add_executable(value_checks value_checks_main.cc)
target_link_libraries(value_checks PRIVATE stripecache_bench benchmark::benchmark_main)
