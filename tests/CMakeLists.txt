find_package(GTest REQUIRED)

# adhex_test(NAME FOLDER [LIBRARY...]) makes the program test_NAME from the sources in FOLDER.
function(adhex_test name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  if(sources)
    add_executable(test_${name} ${sources})
    target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(test_${name} PRIVATE ${ARGN} GTest::gmock_main)
    add_test(NAME ${name} COMMAND test_${name})
  endif()
endfunction()

foreach(folder sim promises)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()

foreach(layer IN LISTS ADHEX_LAYERS)
  adhex_test(${layer} unit/${layer} adhex_${layer} $<TARGET_NAME_IF_EXISTS:adhex_sim_host>)
endforeach()
