// The one header of a model that is built outside the engine. After the model's struct, in the
// namespace adhex::model, stands
//
//   ADHEX_CELL_PLUGIN(Model)    or    ADHEX_STENCIL_PLUGIN(Model)
//
// adhex_add_model() in cmake/adhexConfig.cmake.in compiles it.
#pragma once

#include "model/compile_cell_model.hpp"
#include "model/compile_stencil_model.hpp"

#if defined(ADHEX_VECTORS_AVX512) || defined(ADHEX_VECTORS_AVX2)

#define ADHEX_EXPORT_PLUGIN(Model)

#else

#include "model/registry.hpp"

#define ADHEX_EXPORT_PLUGIN(Model)                                                      \
  extern "C" [[gnu::visibility("default")]] const char* adhex_plugin_interface() {      \
    return ADHEX_INTERFACE_HASH;                                                        \
  }                                                                                     \
  extern "C" [[gnu::visibility("default")]] const CompiledModel* adhex_plugin_model() { \
    static const CompiledModel model = compiled_##Model();                              \
    return &model;                                                                      \
  }

#endif

#define ADHEX_CELL_PLUGIN(Model) \
  ADHEX_CELL_MODEL(Model)        \
  ADHEX_EXPORT_PLUGIN(Model)

#define ADHEX_STENCIL_PLUGIN(Model) \
  ADHEX_STENCIL_MODEL(Model)        \
  ADHEX_EXPORT_PLUGIN(Model)
