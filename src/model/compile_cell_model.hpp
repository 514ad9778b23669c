// ADHEX_CELL_MODEL(Model), in the namespace adhex::model, turns a cell model into
//
//   CompiledCell compiled_Model();
//
// The file that holds it is compiled once for each instruction set: see adhex_add_vector_builds()
// in cmake/Vectors.cmake. Each build adds its kernels, and the portable one gathers them.
#pragma once

#include "model/kernel/advance.hpp"
#include "model/kernel/gates.hpp"
#include "model/kernel/reverse.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class Model>
inline constexpr Kernels compiled_kernels{
    advance_slice<Model, Lanes, UniformParameters<Model>>,
    reverse_slice<Model, UniformParameters<Model>>,
    gate_kernel<Model, UniformParameters<Model>>(),
    advance_slice<Model, Lanes, VaryingParameters<Model>>,
    reverse_slice<Model, VaryingParameters<Model>>,
    gate_kernel<Model, VaryingParameters<Model>>(),
    advance_slice<Model, Tangent<Lanes>, VaryingParameters<Model>>};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model

#define ADHEX_CELL_KERNELS(Model)                          \
  inline namespace ADHEX_VECTORS_NAME {                    \
  extern const Kernels Model##_kernels;                    \
  const Kernels Model##_kernels = compiled_kernels<Model>; \
  }

#if defined(ADHEX_VECTORS_AVX512) || defined(ADHEX_VECTORS_AVX2)

#define ADHEX_CELL_MODEL(Model) ADHEX_CELL_KERNELS(Model)

#else

#include "model/monodomain.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses): Model is a type.
#define ADHEX_CELL_MODEL(Model)                                                             \
  ADHEX_CELL_KERNELS(Model)                                                                 \
  namespace avx2 {                                                                          \
  extern const Kernels Model##_kernels;                                                     \
  }                                                                                         \
  namespace avx512 {                                                                        \
  extern const Kernels Model##_kernels;                                                     \
  }                                                                                         \
  CompiledCell compiled_##Model() {                                                         \
    return {Model::summary,                                                                 \
            Model::states,                                                                  \
            Model::parameters,                                                              \
            OnScalars<Model>::cell(),                                                       \
            {&portable::Model##_kernels, &avx2::Model##_kernels, &avx512::Model##_kernels}, \
            &built_tables};                                                                 \
  }
// NOLINTEND(bugprone-macro-parentheses)

#endif
