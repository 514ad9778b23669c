// Whether recorded signals show the level of a field that sets the durations.
//
// A fitted offset makes up for any change that all durations share, so only the signals' T waves
// can tell that level. But where a recording is flat, a simulated T wave costs the same wherever it
// lies, and no slope leads to the true one. So the whole field is moved from one bound to the
// other, and run at each step. See journal/fits-of-repolarisation.md.
#pragma once

#include "fit/optimiser.hpp"

namespace adhex::fit {

class LevelScan {
 public:
  /// ms. Signals are smoothed so, which lets T waves overlap that are half a step apart.
  static constexpr double smoothing = 32;

  enum class Finding : std::uint8_t {
    shown,      ///< The signals rule out all levels that are far from the present one.
    not_shown,  ///< A far level explains them about as well.
    elsewhere,  ///< They prefer another: see best_shift().
  };

  LevelScan() = default;
  LevelScan(const Unknown& unknown, double mean_level);

  bool is_over() const { return squares_.size() == shifts_.size(); }
  /// Of the levels, in the next run.
  double shift() const { return shifts_.at(squares_.size()); }
  void tell(const Evaluated& found);

  /// These two once it is over.
  Finding finding() const;
  double best_shift() const;

 private:
  std::size_t best() const;

  Values shifts_;     ///< The first is 0.
  Values squares_;    ///< Of the signals' relative residual, in each run so far.
  Values variances_;  ///< Each of those, over the number of its independent values.

 public:
  ADHEX_FIELDS(shifts_, squares_, variances_)
};

}  // namespace adhex::fit
