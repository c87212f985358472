# A project that uses the installed client library. test_packaging.py builds it.
cmake_minimum_required(VERSION 3.16)
project(consumer LANGUAGES CXX)

find_package(stripecache 0.1 REQUIRED)
add_executable(consumer consumer_main.cc)
target_link_libraries(consumer PRIVATE stripecache::client)
