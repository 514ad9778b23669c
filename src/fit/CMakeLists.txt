find_path(NANOFLANN_INCLUDE nanoflann.hpp REQUIRED)

adhex_layer(fit adhex_model)
target_include_directories(adhex_fit SYSTEM PRIVATE ${NANOFLANN_INCLUDE})
