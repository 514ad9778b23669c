// How wide a beat's band is, beside the one that its cell model declares. See choice.hpp.
#pragma once

#include <limits>

#include "base/fields.hpp"

namespace adhex::model {

/// Where the band ends behind a front.
struct Edges {
  double former_floor = 0;  ///< It only keeps its place in stored jobs.
  /// ms from a tile's last crossing until it may freeze, though the front is nearer than the model
  /// asks. It counts only beside tiles that are on time: see pace.hpp.
  double wait = std::numeric_limits<double>::max();
  bool was_wary = false;  ///< Likewise.
  double lengths = 1;     ///< One more factor on the model's.
  /// The e-folds by which the grid's shortest waves must fall from a frozen tile to any cell that
  /// has yet to cross: see screening.hpp.
  double short_folds = 0;
  ADHEX_FIELDS(former_floor, wait, was_wary, lengths, short_folds)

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

  /// If it is to keep the dense run's bits, this many cells beside a waking tile must
  /// be exactly at rest: see equal_bits.hpp. If not, it is 0.
  int resting_rim = 0;
  Pace pace;
  Edges edges;
  /// ms from a tile's first crossing, after which no cell near it is taken to cross. So no front
  /// comes back to it, and it may freeze though its plateau would end within the run.
  double horizon = std::numeric_limits<double>::max();
  bool checks_horizon = true;  ///< Whether that is a premise of the rule.
  /// Release 0.6.0 had narrower edges far from a fit. These only keep their places in stored jobs.
  struct {
    bool is_far = false;
    int step = 0;
    Edges edges;
  } former;
  ADHEX_FIELDS(floor, wait, lengths, early_floor, margin, grain, edges, former.is_far, former.step,
               former.edges, horizon, checks_horizon, resting_rim, pace)
};

}  // namespace adhex::model
