cmake_minimum_required(VERSION 3.25)
project(adhex VERSION 0.6.0 LANGUAGES C CXX)

find_package(GTest QUIET)
option(ADHEX_TESTS "Build the tests" ${GTest_FOUND})
# A unity build takes 0.55 to 0.61 of the processor time, and gives the same digests and speed. It
# is off because an edit then recompiles a whole folder, and clang-tidy needs single files. Turn it
# on for a build that you won't edit, as ./run and pip do. See journal/build-time.md.
option(ADHEX_UNITY "Compile each folder as one file: a faster first build, slower later ones" OFF)
# Sanitizers find bad accesses and races. They are off because they slow the program, by a factor
# that was not measured. Turn them on to test a change, as ./run test does. See journal/checks.md.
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
