add_executable(host_orders host_orders_main.cc)
target_link_libraries(host_orders PRIVATE fmt::fmt)
