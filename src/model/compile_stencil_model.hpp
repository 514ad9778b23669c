// ADHEX_STENCIL_MODEL(Model), in the namespace adhex::model, turns a stencil model into
//
//   CompiledStencil compiled_Model();
//
// The file that holds it is compiled once for each instruction set, as a cell model's is.
#pragma once

#include "model/stencil/kernels.hpp"

#define ADHEX_STENCIL_KERNELS(Model)                                          \
  inline namespace ADHEX_VECTORS_NAME {                                       \
  extern const stencil::Kernels Model##_kernels;                              \
  const stencil::Kernels Model##_kernels = stencil::Compiled<Model>::kernels; \
  }

#if defined(ADHEX_VECTORS_AVX512) || defined(ADHEX_VECTORS_AVX2)

#define ADHEX_STENCIL_MODEL(Model) ADHEX_STENCIL_KERNELS(Model)

#else

#include "model/stencil_equation.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses): Model is a type.
#define ADHEX_STENCIL_MODEL(Model)                                                           \
  ADHEX_STENCIL_KERNELS(Model)                                                               \
  namespace avx2 {                                                                           \
  extern const stencil::Kernels Model##_kernels;                                             \
  }                                                                                          \
  namespace avx512 {                                                                         \
  extern const stencil::Kernels Model##_kernels;                                             \
  }                                                                                          \
  CompiledStencil compiled_##Model() {                                                       \
    return {Model::summary,                                                                  \
            Model::states,                                                                   \
            Model::parameters,                                                               \
            scalar_stencil_of<Model>(),                                                      \
            {&portable::Model##_kernels, &avx2::Model##_kernels, &avx512::Model##_kernels}}; \
  }
// NOLINTEND(bugprone-macro-parentheses)

#endif
