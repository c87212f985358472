# A program starts faster with the static archives (journal/command-line-speed.md). A shared object
# cannot use them, because Debian does not compile them with -fPIC.
set(packages absl_btree absl_flat_hash_map absl_strings libxxhash)
pkg_check_modules(shared_libraries REQUIRED IMPORTED_TARGET ${packages})
set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
pkg_check_modules(static_libraries REQUIRED IMPORTED_TARGET ${packages})
set(is_program "$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>")

stripecache_add_component(
  common DEPENDENCIES "$<IF:${is_program},PkgConfig::static_libraries,PkgConfig::shared_libraries>"
                      fmt::fmt Threads::Threads)
string(REPLACE . , version_fields ${PROJECT_VERSION})
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS
                                                  STRIPECACHE_VERSION=${version_fields})
