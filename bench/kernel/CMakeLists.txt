find_package(CLI11 REQUIRED)
add_executable(bench_kernel EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(bench_kernel PRIVATE adhex_model adhex_os CLI11::CLI11 Threads::Threads)
