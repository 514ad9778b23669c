cmake_minimum_required(VERSION 3.25)
project(adhex VERSION 0.2.0 LANGUAGES C CXX)

find_package(GTest QUIET)
option(ADHEX_TESTS "Build the tests" ${GTest_FOUND})
option(ADHEX_UNITY "Compile each folder as one file: a faster first build, slower later ones" OFF)
set(ADHEX_SANITIZE "" CACHE STRING "Sanitizers, as for -fsanitize=")

include(cmake/Settings.cmake)
include(cmake/Layers.cmake)
include(cmake/Package.cmake)

foreach(layer IN LISTS ADHEX_LAYERS)
  add_subdirectory(src/${layer})
endforeach()

add_subdirectory(bench)
add_subdirectory(python)

if(ADHEX_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
