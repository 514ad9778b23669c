// How wide a beat's band is, beside the one that its cell model declares. See choice.hpp.
#pragma once

#include <limits>
#include <optional>

#include "base/fields.hpp"

namespace adhex::model {

/// Where the band ends round a front that keeps its pace.
struct Edges {
  double floor = 0;  ///< It counts if it is over the model's, times BandWidth::floor.
  /// ms from a tile's last crossing until it may freeze, though the front is nearer than the model
  /// asks.
  double wait = std::numeric_limits<double>::max();
  /// Whether a front may lose its pace. That wait then counts only beside tiles that are on time:
  /// see pace.hpp.
  bool is_wary = false;
  double lengths = 1;  ///< One more factor on the model's.
  ADHEX_FIELDS(floor, wait, is_wary, lengths)

  bool has_wait() const { return wait < std::numeric_limits<double>::max(); }
};

/// Of a front's tail: the voltage ahead of it.
struct Pace {
  double fold_time = 0;  ///< The most ms in which it should grow e-fold. With 0 it is not timed.
  /// A tile is slow if the voltage takes more ms to diffuse across one of its cells.
  double slowest_cell = 0;
  double cells_in_a_period = 0;  ///< The most that a steady one travels.
  ADHEX_FIELDS(fold_time, slowest_cell, cells_in_a_period)
};

/// The part of a band that the reverse pass takes: see core.hpp.
struct Core {
  /// As those of the band, but a tile enters once one of its own voltages is over the floor.
  Edges usual;
  Edges far;
  /// On the adjoint at each edge, for the slope of the loss by the front's time that is lost there.
  double weight_ahead = 0;
  double weight_behind = 0;
  double upstroke = 0;
  ADHEX_FIELDS(usual, far, weight_ahead, weight_behind, upstroke)
};

/// By default it is the declared band.
struct BandWidth {
  // Factors on the CellBand's numbers.
  double floor = 1;
  double wait = 1;
  double lengths = 1;
  /// One more on the floor, while another stimulus is still to come. That one may fire cells that
  /// are near the floor, whose error then has no time to decay.
  double early_floor = 1e-6;
  double margin = 1;  ///< On the cells that wake with a stimulus.
  double grain = 1;   ///< On the voltage's: see grain.hpp.

  /// If its usual edges are to keep the dense run's bits, this many cells beside a waking tile must
  /// be exactly at rest: see equal_bits.hpp. If not, it is 0.
  int resting_rim = 0;
  Pace pace;
  Edges usual;
  /// A beat that is far from a fit has narrower edges from `far_step` on, at which a period begins.
  bool is_far = false;
  int far_step = 0;
  Edges far;
  /// ms from a tile's first crossing, after which no cell near it is taken to cross. So no front
  /// comes back to it, and it may freeze though its plateau would end within the run.
  double horizon = std::numeric_limits<double>::max();
  bool checks_horizon = true;  ///< Whether that is a premise of the rule.
  std::optional<Core> core;    ///< Without one, the reverse pass takes the whole band.
  ADHEX_FIELDS(floor, wait, lengths, early_floor, margin, grain, usual, is_far, far_step, far,
               horizon, checks_horizon, resting_rim, pace, core)

  /// With 0 it keeps the usual ones.
  void set_far_from(int step) {
    is_far = step > 0;
    far_step = step;
  }
  bool is_far_at(int step) const { return is_far && step >= far_step; }
  const Edges& edges_at(int step) const { return is_far_at(step) ? far : usual; }
  const Edges& core_at(int step) const {
    return is_far_at(step) ? core.value().far : core.value().usual;
  }
};

}  // namespace adhex::model
