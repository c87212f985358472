find_package(CLI11 REQUIRED)

add_executable(transport_benchmark transport_benchmark_main.cc)
target_link_libraries(transport_benchmark PRIVATE stripecache_net stripecache_coding CLI11::CLI11)

find_library(URING_LIBRARY uring REQUIRED)
add_executable(io_strategy_benchmark io_strategy_benchmark_main.cc)
target_link_libraries(io_strategy_benchmark PRIVATE stripecache_net CLI11::CLI11 ${URING_LIBRARY})
