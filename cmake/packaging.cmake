# The rules of `cmake --install`, and the Debian package that `cpack` makes from them.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# The public headers use only the standard library, so a consumer needs no other package.
add_library(stripecache_shared SHARED $<TARGET_OBJECTS:stripecache_client>)
target_link_libraries(stripecache_shared PRIVATE stripecache_client)
target_compile_features(stripecache_shared INTERFACE cxx_std_20)
set_target_properties(
  stripecache_shared
  PROPERTIES OUTPUT_NAME stripecache
             EXPORT_NAME client
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
             LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/stripecache)
write_basic_package_version_file(stripecache-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS stripecache)
install(TARGETS http_client stripecache-s3-gateway stripecache-tools DESTINATION lib/stripecache)
install(TARGETS stripecache_shared EXPORT stripecache-config
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT stripecache-config NAMESPACE stripecache:: DESTINATION ${package_directory})
install(FILES ${CMAKE_BINARY_DIR}/stripecache-config-version.cmake DESTINATION ${package_directory})
install(DIRECTORY include/stripecache TYPE INCLUDE)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME stripecache.conf)
install(FILES packaging/modules-load.conf DESTINATION lib/modules-load.d RENAME stripecache.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-stripecache.conf)
install(DIRECTORY packaging/examples/ DESTINATION ${CMAKE_INSTALL_DATADIR}/stripecache)
install(DIRECTORY docs/ TYPE DOC)
install(FILES LICENSE TYPE DOC RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The stripecache project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed, erasure-coded, in-memory cache for large objects")
set(CPACK_PACKAGE_DESCRIPTION "The daemons, the command line and the C++ client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
