// How well excited tissue screens a disturbance. Where cells damp it at the rate r, it falls by a
// factor of e in each screening length, sqrt(D / r), and D depends on the direction.
//
// That holds for smooth disturbances. A tile's corners also leave waves that change sign from cell
// to cell along the fibres. Elements carry those across the fibres by the greater conductivity, and
// near the longest stable step they change sign with each step too, and are hardly damped.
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
  int short_parts = 0;  ///< Of the shortest waves, in any direction.
  ADHEX_FIELDS(parts, discount, short_parts)
};

class Screening {
 public:
  /// `padded` has each of the tissue's parameters that is a field.
  Screening(const Problem& problem, const Cells& cells, const Fields& padded);

  /// The fewest parts across an owned tile with tissue, in each direction. `rate` is in 1/ms,
  /// and so is the most at which the tile may damp.
  Thickness thickness(Index tile, double rate, double most_rate) const;
  /// The most screening lengths from one of its cells to the next.
  double coarsest(Index tile, double rate) const;

  /// By how much one voltage's difference from the dense run's may multiply there, from one
  /// rounding to the next. Well over 1, such differences never die out: see voltage_grain.hpp.
  double growth_of_flips(Index tile, double rate) const;

  Guarded guarded() const;

  /// The extremes over a tile's cells.
  struct Stiffness {
    double most = 0;         ///< The rate at which diffusion damps the shortest wave, in 1/ms.
    double least_ratio = 1;  ///< Of the rates along two axes.
  };

 private:
  Box tiles_;
  double dt_;
  int thick_axes_ = 0;
  /// The least of d . D^-1 d over a tile's cells, in ms, for the step d to each next cell.
  std::vector<std::array<double, directions>> times_;
  Values longest_;  ///< A bound on the most, for the steps along the axes.
  std::vector<Stiffness> stiffness_;
  Parity parity_ = 0;
};

}  // namespace adhex::model
