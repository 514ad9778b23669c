// How wide a beat's band is, beside the one that its cell model declares. See choice.hpp.
#pragma once

#include <limits>

#include "base/fields.hpp"

namespace adhex::model {

/// Where the band ends round a steady front: one that never stalls.
struct SteadyEdges {
  double floor = 0;  ///< It counts if it is over the model's.
  /// ms from a tile's last crossing until it may freeze, though the front is nearer than the model
  /// asks.
  double wait = std::numeric_limits<double>::max();
  ADHEX_FIELDS(floor, wait)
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

  SteadyEdges steady;
  /// A beat that is far from a fit has narrower edges from `far_step` on, at which a period begins.
  /// That step is 0 if no beat may have them.
  bool is_far = false;
  int far_step = 0;
  SteadyEdges far;
  /// ms from a tile's first crossing, after which no cell near it is taken to cross. So no front
  /// comes back to it, and it may freeze though its plateau would end within the run.
  double horizon = std::numeric_limits<double>::max();
  bool checks_horizon = true;  ///< Whether that is a premise of the rule.
  ADHEX_FIELDS(floor, wait, lengths, early_floor, margin, grain, steady, is_far, far_step, far,
               horizon, checks_horizon)

  const SteadyEdges& edges_at(int step) const { return is_far && step >= far_step ? far : steady; }
};

}  // namespace adhex::model
