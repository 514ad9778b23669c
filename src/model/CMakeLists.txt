pkg_check_modules(sleef REQUIRED IMPORTED_TARGET GLOBAL sleef)
adhex_layer(model adhex_halo PkgConfig::sleef)

include(${PROJECT_SOURCE_DIR}/cmake/Vectors.cmake)
file(GLOB cell_models CONFIGURE_DEPENDS cell_models/*.cpp stencil_models/*.cpp)
adhex_add_vector_builds(adhex_model ${cell_models} kernel/falls.cpp kernel/inflows.cpp
                        kernel/lead_kernels.cpp kernel/ring_kernels.cpp)
set_source_files_properties(registry.cpp PROPERTIES
  COMPILE_DEFINITIONS ADHEX_INTERFACE_HASH="${ADHEX_INTERFACE_HASH}")
