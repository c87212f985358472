cmake_minimum_required(VERSION 3.25)
project(stripecache VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(STRIPECACHE_BUILD_TESTS "Build the tests" ON)
set(STRIPECACHE_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

# g++ 12 reports a false -Wrestrict when a std::string is assigned a short literal.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(STRIPECACHE_SANITIZERS)
  add_compile_options(-fsanitize=${STRIPECACHE_SANITIZERS} -fno-sanitize-recover=all -g1)
  add_link_options(-fsanitize=${STRIPECACHE_SANITIZERS})
endif()

find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
if(STRIPECACHE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()

include(cmake/component.cmake)

file(GLOB component_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt python/CMakeLists.txt tests/*/CMakeLists.txt experiments/*/CMakeLists.txt)
foreach(component_list ${component_lists})
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
