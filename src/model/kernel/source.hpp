// Arrays of vectors, with or without a tangent.
#pragma once

#include "model/cell_model.hpp"
#include "model/diffusion.hpp"
#include "model/kernel/lane_parity.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

#ifndef MODES
#define MODES StoredModes
#endif
#ifndef VMODES
#define VMODES MODES
#endif
#ifndef MC
#define MC 0
#endif
#ifndef REST
#define REST 0
#endif
#ifndef HINT
#define HINT 2
#endif
#ifndef JOIN
#define JOIN 0
#endif
#ifndef HELD
#define HELD
#endif
#ifndef HM
#define HM 0
#endif
#ifndef BATCH
#define BATCH 16
#endif
inline constexpr int line_parts = line_width / lane_count;
/// See products.hpp.
inline constexpr bool one_loop = line_parts == 1;
/// The lines that several loops take at once. What they hand on must stay in the first level of the
/// cache.
inline constexpr int batch_lines = BATCH;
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

/// A number for each cell of a batch, and of the line after it.
template <class N>
class Column {
 public:
  ADHEX_INLINE N operator[](std::ptrdiff_t at) const {
    return Source<N>{numbers_[0], numbers_[is_dual<N> ? 1 : 0]}[at];
  }

  ADHEX_INLINE void set(std::ptrdiff_t at, const N& number) {
    store(numbers_[0] + at, value_of(number));
    if constexpr (is_dual<N>) store(numbers_[1] + at, change_of(number));
  }

 private:
  alignas(line_bytes) double numbers_[is_dual<N> ? 2 : 1][(batch_lines + 1) * line_width];
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
