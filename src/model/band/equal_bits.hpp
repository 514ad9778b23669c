// Whether a beat that sleeps has the very bits of its dense run, wherever a cell has yet to cross.
//
// Ahead of the front that is certain if each tile wakes while the cells beside it rest exactly.
// Behind it, a frozen tile disturbs the plateau, by less with each e-fold of screening. Once that
// is under the plateau's grain, it is the chance that a voltage is rounded the other way. So each
// crossing has a risk of meeting such a flip, which follows from how late it came: see pace.hpp.
// The rule adds up the risks. A beat whose sum is too large is held to the estimates of bound.hpp.
// The constants were measured: see journal/equal-bits.md.
#pragma once

#include <cstdint>
#include <optional>

#include "model/band/lone_cell.hpp"
#include "model/band/width.hpp"

namespace adhex::model {

/// A chance in whole parts, so that sums are exact.
using Risk = std::uint64_t;
inline constexpr Risk certain_risk = 1'000'000'000;
/// The most that a beat may have run, and count as having kept the bits.
inline constexpr Risk bearable_risk = certain_risk / 1000;

/// How a cubic upstroke screens. Lengths are in those over which the voltage diffuses in a ms.
class Screen {
 public:
  /// The problem's band must have a peak and a speed.
  explicit Screen(const Problem& problem);

  /// ms in which the tail of a steady front grows e-fold, where cells are fine.
  double fold_time() const { return 1 / (speed_ * tail_); }
  /// The e-folds of the tail from the plateau's height down to this voltage, or to exact rest.
  double folds_to(double floor, bool is_cut) const;

  /// How many e-folds of the tail must lie between a tile that freezes and all uncrossed cells, for
  /// crossings that are on time to run next to no risk. Nothing, if the plateau is too short.
  std::optional<double> folds_for_equal_bits() const;

  /// Of a crossing that came `late` ms after its deadline. No tile froze near a slow one.
  Risk risk(const BandWidth& width, double late, bool is_slow) const;

  ADHEX_FIELDS(period_, speed_, height_, cut_, grain_, tail_, cells_, plateau_.damping,
               coarse_until_)

 private:
  double damping_at(double age) const;
  /// The plateau's e-folds for each of the tail's, behind a front that moves on.
  double gain_on_the_move(double age) const;
  /// The plateau's e-folds between a crossing and the tiles that froze after this wait.
  double screening(const Pace& pace, double wait, double late) const;

  double period_;
  double speed_;
  double height_;
  double cut_;
  double grain_;
  double tail_;  ///< Its steepness.
  double cells_;
  Plateau plateau_;
  double coarse_until_;  ///< The age at which the plateau sinks under its coarse grain.
};

/// For Edges::short_folds. The front's tail is smooth, and so is no yardstick for those waves.
double short_folds_for_equal_bits(const Problem& problem);

}  // namespace adhex::model
