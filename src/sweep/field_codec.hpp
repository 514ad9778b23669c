// Lossless coding of checkpoints and saved fields. Each value's bits are guessed from those of the
// values around it, taken as integers, which for a front's exponential tails is its logarithm.
// Values that come tile after tile are left to tile_codec.hpp.
#pragma once

#include <span>

#include "band/tiles.hpp"
#include "base/bytes.hpp"

namespace adhex::sweep {

/// How far back the same cell of the row before is, and of the plane before. Any strides give the
/// values back, and the true ones code best. By default the values are tile after tile.
struct Strides {
  std::size_t row = band::tile_side;
  std::size_t plane = row * band::tile_side;
  bool tiled = true;

  /// For all cells of a box, in C order.
  static Strides of(const Box& box);
};

/// Values that come tile after tile may have `guesses`: see tile_codec.hpp.
Bytes encode_field(std::span<const double> values, Strides strides = {},
                   std::span<const double> guesses = {});
/// Throws halo::Unsound unless `coded` holds just that many values.
void decode_field(const Bytes& coded, std::span<double> values, Strides strides = {},
                  std::span<const double> guesses = {});

}  // namespace adhex::sweep
