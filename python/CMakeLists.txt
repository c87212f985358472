# The default is the system's interpreter, which the tests use. pip passes its own.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "Interpreter that the package is built for")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/stripecache)

file(GLOB native_sources CONFIGURE_DEPENDS native/*.cc)
pybind11_add_module(python_package NO_EXTRAS ${native_sources})
target_link_libraries(python_package PRIVATE stripecache_client)
target_link_options(python_package PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
set_target_properties(python_package PROPERTIES OUTPUT_NAME _native
                                                    LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     stripecache/*.py stripecache/*.pyi stripecache/py.typed)
foreach(package_file ${package_files})
  configure_file(${package_file} ${package_file} COPYONLY)
endforeach()

# The copy of a deleted module would still be importable.
file(GLOB_RECURSE copied_files RELATIVE ${CMAKE_CURRENT_BINARY_DIR} ${package_directory}/*.py)
list(REMOVE_ITEM copied_files ${package_files})
foreach(stale_file ${copied_files})
  file(REMOVE ${CMAKE_CURRENT_BINARY_DIR}/${stale_file})
endforeach()

# With the entry point of pyproject.toml, fsspec finds the file system in an uninstalled build.
set(metadata_directory ${CMAKE_CURRENT_BINARY_DIR}/stripecache.dist-info)
file(WRITE ${metadata_directory}/METADATA
     "Metadata-Version: 2.1\nName: stripecache\nVersion: ${PROJECT_VERSION}\n")
file(WRITE ${metadata_directory}/entry_points.txt
     "[fsspec.specs]\nstripecache = stripecache.filesystem:StripecacheFileSystem\n")
