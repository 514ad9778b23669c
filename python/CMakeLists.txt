# A sanitizer's runtime must be loaded before the interpreter is, so those builds have no module.
if(ADHEX_SANITIZE)
  return()
endif()

if(SKBUILD)
  set(required REQUIRED)
endif()
find_package(Python 3.11 ${required} COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 CONFIG ${required})
endif()
if(NOT pybind11_FOUND)
  message(STATUS "No Python package: it needs the headers of Python and of pybind11")
  return()
endif()

# build/python holds the package as a wheel has it, so that the tests can import it from there.
set(package ${CMAKE_CURRENT_BINARY_DIR}/adhex)
file(MAKE_DIRECTORY ${package}/bin ${package}/_cellml)
file(CREATE_LINK ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/adhex ${package}/bin/adhex SYMBOLIC)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/adhex adhex/*.py)
foreach(module IN LISTS modules)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/adhex/${module} ${package}/${module} SYMBOLIC)
endforeach()

pybind11_add_module(adhex_python NO_EXTRAS core/connection.cpp core/inputs.cpp
                    core/large_arrays.cpp core/module.cpp)
set_target_properties(adhex_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package})
target_include_directories(adhex_python PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(adhex_python PRIVATE adhex_app)
# PyTorch has copies of fmt and of other libraries that this module has too.
target_link_options(adhex_python PRIVATE LINKER:--exclude-libs,ALL
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/core/exports.map)

if(SKBUILD)
  install(TARGETS adhex_python DESTINATION adhex COMPONENT wheel)
  install(FILES _adhex_command.py DESTINATION . COMPONENT wheel)
  install(PROGRAMS $<TARGET_FILE:adhex> DESTINATION adhex/bin COMPONENT wheel)
endif()
