# Each NAME.cpp here is a program, built only when asked for: ninja -C build NAME
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE adhex_os)
endforeach()
target_link_libraries(placement_bench PRIVATE adhex_placement)

add_subdirectory(kernel)
