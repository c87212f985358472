# Builds the sources below the current directory as the library stripecache_NAME, and the *_test.cc
# files as the test program NAME_test. Files named *_main.cc or *_fuzzer.cc need their own target.
function(stripecache_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEPENDENCIES;TEST_DEPENDENCIES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "_(test|main|fuzzer)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")

  add_library(stripecache_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent_directory)
  target_include_directories(stripecache_${name} PUBLIC ${parent_directory}
                                                        ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(stripecache_${name} PUBLIC ${argument_DEPENDENCIES})

  if(STRIPECACHE_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE stripecache_${name} GTest::gmock GTest::gtest_main
                                               ${argument_TEST_DEPENDENCIES})
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  endif()
endfunction()

# Builds NAME.cc as a libFuzzer program in a fuzzing build. Other builds only compile it, so that it
# stays current and the linter covers it.
function(stripecache_add_fuzzer name library)
  add_library(${name}_objects OBJECT ${name}.cc)
  target_link_libraries(${name}_objects PUBLIC ${library})
  if(STRIPECACHE_SANITIZERS MATCHES "fuzzer-no-link")
    add_executable(${name})
    target_link_libraries(${name} PRIVATE ${name}_objects)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  endif()
endfunction()
