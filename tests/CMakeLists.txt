find_package(GTest REQUIRED)
include(GoogleTest)

add_library(adhex_test_main STATIC support/main.cpp)
target_link_libraries(adhex_test_main PUBLIC GTest::gmock spdlog::spdlog)

# Each of a program's tests is a process of its own, so that they run side by side.
function(adhex_register_tests name)
  # The tests' own code compiles in 0.6 of the time so. The product's libraries stay optimised.
  target_compile_options(test_${name} PRIVATE -Og -Wno-mismatched-new-delete)
  # The longest tests are in these programs. CTest starts those with a higher cost first.
  set(long_programs node promises etcd sim)
  list(FIND long_programs ${name} place)
  math(EXPR cost "(${place} + 1) * 1000")
  gtest_discover_tests(test_${name} TEST_PREFIX ${name}. NO_PRETTY_VALUES PROPERTIES COST ${cost}
                       DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300)
endfunction()

# adhex_test(NAME FOLDER [LIBRARY...]) makes the program test_NAME from the sources in FOLDER.
function(adhex_test name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  if(sources)
    add_executable(test_${name} ${sources})
    target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(test_${name} PRIVATE ${ARGN} adhex_test_main)
    adhex_register_tests(${name})
  endif()
endfunction()

add_subdirectory(sim)
add_subdirectory(promises)

foreach(layer IN LISTS ADHEX_LAYERS)
  adhex_test(${layer} unit/${layer} adhex_${layer} $<TARGET_NAME_IF_EXISTS:adhex_sim_host>)
endforeach()
