// The paths by which a front came to the points that the loss weighs.
//
// A front may squeeze through a gap, or wait at a scar, while it is wide and fast elsewhere. Its
// rounding there moves every time beyond, which neither the bins of arrivals.hpp nor the gradient
// need show. So each cell hands its weight, and all that it is handed, to the neighbours that were
// activated before it. The weight that flows through a cell, times the time that the front took to
// pass it, is then that cell's delay. See bound.hpp for its use.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/equation.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// Of the cells' delays, in ms times the weights' unit.
struct PathSizes {
  /// A gradient's entry is half a delay: as it is, or a conductivity's part over that conductivity.
  enum Kind : std::uint8_t { plain, by_sigma_l, by_sigma_t, kinds };
  double delays = 0;          ///< Their sum,
  double squared_delays = 0;  ///< and that of their squares.
  std::array<double, kinds> largest_delay{};
  std::array<double, kinds> largest_product{};  ///< Of a delay and the ms that its cell rounds.
  ADHEX_FIELDS(squared_delays, largest_delay, largest_product, delays)
};

/// The magnitudes of owned weights or cotangents, with 0 where no front came.
Values weights_for_paths(Values weights, const Values& times);

/// One block's part.
class Paths {
 public:
  /// It reads so many of the tissue's: both conductivities, and the fibre.
  static constexpr std::size_t parameters = 5;
  /// Each is a padded vector, or one value.
  using Tissue = std::array<std::span<const double>, parameters>;

  /// `times` is padded, with NaN where no front came. `rises` is
  /// owned: the ms that a unit of voltage took as each cell crossed. `cells` must outlive it.
  Paths(const Problem& problem, const Cells& cells, const Tissue& tissue, const Values& times,
        const Values& rises);

  /// Carries padded `weights` upstream, and adds them to the `flow` of each cell on their way. What
  /// comes to the outermost ghosts stays there, for their owners to carry on.
  void carry(Values& weights, Values& flow) const;

  /// From the whole `flow` of the owned cells.
  PathSizes sizes(const Values& flow) const;

 private:
  static constexpr std::size_t neighbours = 27;
  static constexpr std::uint32_t none = -1;

  /// An activated cell, with each neighbour's share of its weight.
  struct Fork {
    std::uint32_t place;  ///< In numbers_.
    std::array<std::uint8_t, neighbours> shares;
  };
  /// How the front passed an owned cell.
  struct Transit {
    float delay = 0;    ///< For a flow of 1.
    float rounded = 0;  ///< The ms by whose last bit its own time is off.
    std::array<float, 2> by_sigma{};
  };
  class Survey;

  Box box_;                             ///< The padded cells, and one more all round.
  std::vector<std::uint32_t> numbers_;  ///< Of the box's activated cells, in a padded vector.
  std::array<std::ptrdiff_t, neighbours> strides_{};
  std::vector<Fork> forks_;  ///< The latest first.
  std::vector<Transit> transits_;
};

}  // namespace adhex::model
