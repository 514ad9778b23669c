// How well excited tissue screens a disturbance. Where cells damp it at the rate r, it falls by a
// factor of e in each screening length, sqrt(D / r), and D depends on the direction.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/band/tile_table.hpp"
#include "model/guarded.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// The first half of a neighbourhood.
inline constexpr int directions = 13;

/// Screening lengths are counted in whole parts, so that their sums are exact.
inline constexpr int parts_per_length = 64;

struct Thickness {
  /// In each direction. No path of them is longer than the straight one.
  std::array<std::uint16_t, directions> parts{};
  /// The least share of a straight path's length that is left for that.
  double discount = 1;
  ADHEX_FIELDS(parts, discount)
};

class Screening {
 public:
  /// `padded` has each of the tissue's parameters that is a field.
  Screening(const Problem& problem, const Cells& cells, const Fields& padded);

  /// The fewest parts across an owned tile with tissue, in each direction. `rate` is in 1/ms.
  Thickness thickness(Index tile, double rate) const;
  /// The most screening lengths from one of its cells to the next.
  double coarsest(Index tile, double rate) const;

  Guarded guarded() const;

 private:
  Box tiles_;
  /// The least of d . D^-1 d over a tile's cells, in ms, for the step d to each next cell.
  std::vector<std::array<double, directions>> times_;
  Values longest_;  ///< A bound on the most, for the steps along the axes.
  Parity parity_ = 0;
};

}  // namespace adhex::model
