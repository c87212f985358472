stripecache_add_component(net DEPENDENCIES stripecache_common hogweed nettle spdlog::spdlog
                                           ${CMAKE_DL_LIBS})

# A wheel contains OpenSSL. Every other build loads the system's at run time (tls/openssl.h).
find_package(OpenSSL 3 REQUIRED)
target_include_directories(stripecache_net SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})
if(TARGET net_test)
  target_link_libraries(net_test PRIVATE OpenSSL::SSL) # The peer of tls_interoperation_test.cc.
endif()
if(OPENSSL_USE_STATIC_LIBS)
  target_link_libraries(stripecache_net PUBLIC OpenSSL::SSL)
  set_source_files_properties(tls/openssl.cc PROPERTIES COMPILE_DEFINITIONS
                                                        STRIPECACHE_LINK_OPENSSL)
endif()
