cmake_minimum_required(VERSION 3.25)
project(stripecache VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

include(CMakeDependentOption)
option(STRIPECACHE_CLIENT_ONLY "Build only the Python package, without the daemons' libraries" OFF)
cmake_dependent_option(STRIPECACHE_BUILD_TESTS "Build the tests and the experiments" ON
                       "NOT STRIPECACHE_CLIENT_ONLY" OFF)
set(STRIPECACHE_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

# g++ 12 reports false -Wrestrict and -Wmaybe-uninitialized in std::string and absl::InlinedVector.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
if(STRIPECACHE_SANITIZERS)
  # The vptr check opens a pipe, so it reports false errors in tests that exhaust the descriptors.
  add_compile_options(-fsanitize=${STRIPECACHE_SANITIZERS} -fno-sanitize=vptr
                      -fno-sanitize-recover=all -O1 -g1)
  add_link_options(-fsanitize=${STRIPECACHE_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
if(STRIPECACHE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()

include(cmake/component.cmake)

set(component_patterns src/* tools/* python)
if(STRIPECACHE_CLIENT_ONLY)
  set(component_patterns src/client src/coding src/common src/compression src/net src/placement
                         src/protocol python)
elseif(STRIPECACHE_BUILD_TESTS)
  list(APPEND component_patterns tests/* experiments/* benchmarks)
endif()
if(STRIPECACHE_SANITIZERS)
  # No test of a sanitizer build runs these.
  list(REMOVE_ITEM component_patterns python experiments/* benchmarks)
endif()
list(TRANSFORM component_patterns APPEND /CMakeLists.txt)
file(GLOB component_lists CONFIGURE_DEPENDS ${component_patterns})
foreach(component_list ${component_lists})
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

if(NOT STRIPECACHE_CLIENT_ONLY)
  include(cmake/packaging.cmake)
  add_custom_target(product DEPENDS stripecache stripecache-tools stripecache_shared
                                    $<TARGET_NAME_IF_EXISTS:python_package>)
endif()
