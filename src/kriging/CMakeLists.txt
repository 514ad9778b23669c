find_package(Eigen3 3.4 REQUIRED NO_MODULE)

adhex_layer(kriging adhex_fit)
target_link_libraries(adhex_kriging PRIVATE Eigen3::Eigen)
# Eigen would order its sums by the processor's caches, and by the shell's CXXFLAGS.
target_compile_definitions(adhex_kriging PRIVATE EIGEN_NO_CPUID EIGEN_DONT_PARALLELIZE
                           EIGEN_NO_DEBUG EIGEN_MPL2_ONLY)
target_compile_options(adhex_kriging PRIVATE -mno-avx)
