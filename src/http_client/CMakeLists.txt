stripecache_add_component(http_client DEPENDENCIES stripecache_common ${CMAKE_DL_LIBS})

find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
add_library(http_client MODULE module_main.cc)
target_link_libraries(http_client PRIVATE stripecache_common OpenSSL::SSL PkgConfig::httplib)
set_target_properties(http_client PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY
                                                       ${CMAKE_BINARY_DIR}/lib/stripecache)
