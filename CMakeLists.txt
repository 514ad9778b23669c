cmake_minimum_required(VERSION 3.25)
project(adhex VERSION 0.1.0 LANGUAGES C CXX)

option(ADHEX_TESTS "Build the tests" ON)
set(ADHEX_SANITIZE "" CACHE STRING "Sanitizers, as for -fsanitize=")

include(cmake/Settings.cmake)
include(cmake/Layers.cmake)

foreach(layer IN LISTS ADHEX_LAYERS)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${layer}/CMakeLists.txt)
    add_subdirectory(src/${layer})
  endif()
endforeach()

add_subdirectory(bench)
add_subdirectory(python)

if(ADHEX_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

add_subdirectory(bench/kernel)
