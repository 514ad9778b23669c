// Arrays of vectors, with or without a tangent.
#pragma once

#include "model/cell_model.hpp"
#include "model/diffusion.hpp"
#include "model/kernel/lane_parity.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

inline constexpr int line_parts = line_width / lane_count;
/// The lines that an InflowKernel takes at once. What several loops hand on must stay in the first
/// level of the cache. A single loop is slow to start again.
inline constexpr int batch_lines = line_parts == 1 ? 256 : 8;
/// A cell model with more states than this is large.
inline constexpr int small_model_states = 4;

using model::held;
using model::only;
using model::predecessors;
using model::successors;

ADHEX_INLINE Tangent<Lanes> held(const Tangent<Lanes>& a) { return a; }

/// An array of N. A Tangent's changes are in an array of their own.
template <class N>
struct Source {
  const double* values;
  const double* changes = nullptr;

  N operator[](std::ptrdiff_t offset) const {
    if constexpr (is_dual<N>) {
      return {load_unaligned(values + offset), {{load_unaligned(changes + offset)}}};
    } else {
      return load_unaligned(values + offset);
    }
  }

  Source shifted(std::ptrdiff_t offset) const {
    return {held(values + offset), is_dual<N> ? changes + offset : nullptr};
  }
};

ADHEX_INLINE Lanes change_of(const auto& a) { return derivative<0, Lanes>(a); }

ADHEX_INLINE Tangent<Lanes> only(LaneMask mask, const Tangent<Lanes>& a) {
  return {only(mask, a.value), {{only(mask, change_of(a))}}};
}

ADHEX_INLINE Tangent<Lanes> successors(const Tangent<Lanes>& a, const Tangent<Lanes>& next) {
  return {successors(a.value, next.value), {{successors(change_of(a), change_of(next))}}};
}

ADHEX_INLINE Tangent<Lanes> predecessors(const Tangent<Lanes>& previous, const Tangent<Lanes>& a) {
  return {predecessors(previous.value, a.value),
          {{predecessors(change_of(previous), change_of(a))}}};
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
