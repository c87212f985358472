find_package(OpenSSL REQUIRED)
stripecache_add_component(net DEPENDENCIES stripecache_common absl::btree absl::strings
                                           OpenSSL::Crypto spdlog::spdlog)
