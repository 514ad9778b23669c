// The transpose of a square of vectors, in registers.
#pragma once

#include <array>

#include "model/numbers/dual.hpp"
#include "model/numbers/unroll.hpp"

namespace adhex::model {

/// Swaps the odd runs of `run` lanes in `a` with the even ones in `b`.
template <int run, int... lane>
ADHEX_INLINE void swap_runs(Lanes& a, Lanes& b, std::integer_sequence<int, lane...> /*lanes*/) {
  const Lanes even =
      __builtin_shufflevector(a, b, (lane & run ? lane_count + lane - run : lane)...);
  b = __builtin_shufflevector(a, b, (lane & run ? lane_count + lane : lane + run)...);
  a = even;
}

template <int run>
ADHEX_INLINE void swap_runs(Tangent<Lanes>& a, Tangent<Lanes>& b, auto lanes) {
  swap_runs<run>(a.value, b.value, lanes);
  swap_runs<run>(a.partials.of[0], b.partials.of[0], lanes);
}

template <int run = 1, class N>
ADHEX_INLINE void transpose(std::array<N, lane_count>& rows) {
  unroll<lane_count>([&](auto i) {
    if constexpr ((i & run) == 0) {
      swap_runs<run>(rows[i], rows[i + run], std::make_integer_sequence<int, lane_count>{});
    }
  });
  if constexpr (2 * run < lane_count) transpose<2 * run>(rows);
}

}  // namespace adhex::model
