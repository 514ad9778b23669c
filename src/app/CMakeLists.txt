find_package(CLI11 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

adhex_layer(app adhex_client adhex_node adhex_etcd CLI11::CLI11)
target_link_libraries(adhex_app PRIVATE PkgConfig::httplib PkgConfig::prometheus)

file(READ status_page.html status_page)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
configure_file(status_page.hpp.in app/status_page.hpp @ONLY)
target_include_directories(adhex_app PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(adhex main.cpp)
target_link_libraries(adhex PRIVATE adhex_app)
install(TARGETS adhex)

# heap.cpp replaces a process's heap, so it belongs to the program and not to the library.
get_target_property(sources adhex_app SOURCES)
list(FILTER sources EXCLUDE REGEX "/heap\\.cpp$")
set_target_properties(adhex_app PROPERTIES SOURCES "${sources}")
if(NOT ADHEX_SANITIZE)
  pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
  target_sources(adhex PRIVATE heap.cpp)
  target_link_libraries(adhex PRIVATE PkgConfig::tcmalloc)
endif()
