find_package(Boost 1.74 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)
stripecache_add_component(s3 DEPENDENCIES stripecache_gateway Boost::headers OpenSSL::Crypto
                                          pugixml::pugixml isal)
stripecache_add_fuzzer(s3_fuzzer stripecache_s3)

add_executable(stripecache-s3-gateway s3_gateway_main.cc)
target_link_libraries(stripecache-s3-gateway PRIVATE stripecache_s3 stripecache_cli)
set_target_properties(stripecache-s3-gateway PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                        ${CMAKE_BINARY_DIR}/lib/stripecache)
