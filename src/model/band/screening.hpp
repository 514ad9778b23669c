// How well excited tissue screens a disturbance. Where cells damp it at the rate r, it falls by a
// factor of e in each screening length, sqrt(D / r), and D depends on the direction.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// The offsets to a tile's neighbours, and to itself. Those at i and 26 - i are opposite.
inline constexpr Box neighbourhood{{-1, -1, -1}, {2, 2, 2}};
inline constexpr int directions = 13;

/// Screening lengths are counted in whole parts, so that their sums are exact.
inline constexpr int parts_per_length = 64;
using Thickness = std::array<std::uint16_t, directions>;

class Screening {
 public:
  Screening() = default;
  /// `padded` has each of the tissue's parameters that is a field.
  Screening(const Problem& problem, const Cells& cells, const Fields& padded);

  /// The fewest parts across an owned tile with tissue, in each direction. `rate` is in 1/ms.
  Thickness thickness(Index tile, double rate) const;

 private:
  Box tiles_;
  /// The least of d . D^-1 d over a tile's cells, in ms, for the step d to each next cell.
  std::vector<std::array<double, directions>> times_;
};

}  // namespace adhex::model
