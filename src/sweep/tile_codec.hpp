// Lossless coding of values that come tile after tile. A tile's values are taken as integers: as
// steps of their lattice if they have been rounded, and otherwise as their bits. These are
// differenced along y and x for as long as that makes them smaller.
//
// If both ends have a guess of each value, only its miss is coded. Any guesses give the values
// back.
#pragma once

#include <span>

#include "base/bytes.hpp"

namespace adhex::sweep {

Bytes encode_tiles(std::span<const double> values, std::span<const double> guesses = {});
/// Throws halo::Unsound unless `code` holds just that many values. `guesses` may be `values`.
void decode_tiles(const Bytes& code, std::span<double> values,
                  std::span<const double> guesses = {});

}  // namespace adhex::sweep
