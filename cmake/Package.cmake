# What a model outside this tree is built with: the headers, and the package for find_package(adhex).
# The build folder has the package in the same place as an installation, lib/cmake/adhex.
set(src ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${src}/base/*.hpp ${src}/grid/*.hpp ${src}/band/*.hpp
     ${src}/model/*.hpp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers})
set(ADHEX_INTERFACE_HASH "")
foreach(header IN LISTS headers)
  file(SHA256 ${header} hash)
  string(SHA256 ADHEX_INTERFACE_HASH "${ADHEX_INTERFACE_HASH}${hash}")
endforeach()

set(package lib/cmake/adhex)
set(adhex_headers ${src})
configure_file(cmake/adhexConfig.cmake.in ${package}/adhexConfig.cmake @ONLY)
configure_file(cmake/Vectors.cmake ${package}/Vectors.cmake COPYONLY)

set(adhex_headers "\${CMAKE_CURRENT_FUNCTION_LIST_DIR}/../../../include/adhex")
configure_file(cmake/adhexConfig.cmake.in installed/adhexConfig.cmake @ONLY)
if(SKBUILD)
  # pip puts these beside the environment's bin/.
  set(prefix ${SKBUILD_DATA_DIR}/)
  set(component COMPONENT wheel)
endif()
install(FILES ${PROJECT_BINARY_DIR}/installed/adhexConfig.cmake cmake/Vectors.cmake
        DESTINATION ${prefix}${package} ${component})
install(DIRECTORY src/base src/grid src/band src/model DESTINATION ${prefix}include/adhex ${component}
        FILES_MATCHING PATTERN "*.hpp")
