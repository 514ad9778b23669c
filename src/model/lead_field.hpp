// The lead field of an electrode at a point, but for its factor 1 / (4 pi sigma_bath). It is
// computed again for every few samples, since hundreds of electrodes' would not fit in memory.
#pragma once

#include <cstdint>

#include "model/numbers/dual.hpp"

namespace adhex::model {

/// Its coordinates are along the kernel's axes: see tissue.hpp.
struct PointElectrode {
  double x;
  double y;
  double z;
  double radius_squared;
  /// The field at the grid's farthest corner. K is blind to a constant, so this is taken off
  /// everywhere. The field of a distant electrode then keeps more digits of its slope.
  double least;
};

/// 1 / sqrt(square) - least, to a unit in the root's last place. A processor's root and division
/// take five times as long, and its own estimates differ from maker to maker. `Bits` are unsigned
/// integers of the shape of N.
template <class Bits, class N>
ADHEX_INLINE N inverse_root_less(N square, double least) {
  const auto all = [](double value) ADHEX_INLINE_LAMBDA { return widen<N>(value); };
  // Halving the exponent gives the root to 3.5%.
  N root = __builtin_bit_cast(N, 0x5fe6eb50c7b537a9 - (__builtin_bit_cast(Bits, square) >> 1));
  // Chebyshev's cubic for 1 / sqrt(1 - miss) leaves 8e-7, and Taylor's parabola 1e-18 of that.
  N miss = fnma(square * root, root, all(1));
  const N slope = fma(miss, fma(miss, all(0.31397), all(0.376306)), all(0.49999825));
  root = root * fma(miss, slope, all(0.99999922));
  miss = fnma(square * root, root, all(1));
  return fma(root * miss, fma(miss, all(0.375), all(0.5)), root - least);
}

/// The part of the squared distance that a row of cells has in common.
template <class N>
ADHEX_INLINE N square_across(const PointElectrode& from, double x, N y) {
  const N along_y = y - from.y;
  return fma(along_y, along_y, widen<N>((x - from.x) * (x - from.x) + from.radius_squared));
}

template <class Bits, class N>
ADHEX_INLINE N lead_field(const PointElectrode& from, double across, N z) {
  const N along_z = z - from.z;
  return inverse_root_less<Bits>(fma(along_z, along_z, widen<N>(across)), from.least);
}

/// Adds a b to sum + rest, which together have twice a double's digits. A signal is a small
/// difference of large terms, and so is a bipolar lead's field.
template <class N>
ADHEX_INLINE void add_product(N& sum, N& rest, N a, N b) {
  const N total = sum + a * b;
  const N taken = total - sum;
  rest += (sum - (total - taken)) - fnma(a, b, taken);
  sum = total;
}

}  // namespace adhex::model
