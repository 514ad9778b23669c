// The optimiser moves "levels", on which a step of 1 is large for any unknown. A level is
//
//   the logarithm                 of a factor, or of a parameter whose bounds are above 0;
//   from -1 to 1 over the bounds  of a parameter that may be 0 or negative;
//   a component                   of a fibre.
//
// Levels are always exact in single precision: see registers.hpp.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "fit/settings.hpp"
#include "model/numbers/math.hpp"

namespace adhex::fit {

/// One cell's level, and the loss's derivative by it.
struct Iterate {
  float level;
  float slope;

  static Iterate unpack(double bits) { return std::bit_cast<Iterate>(bits); }
  double pack() const { return std::bit_cast<double>(*this); }
};

class Range {
 public:
  explicit Range(const Unknown& unknown)
      : logarithmic_(unknown.is_logarithmic()),
        fibre_(unknown.is_fibre()),
        bounds_(unknown.bounds),
        lowest_(fibre_ ? -INFINITY : static_cast<float>(level(bounds_[0]))),
        highest_(fibre_ ? INFINITY : static_cast<float>(level(bounds_[1]))) {}

  double level(double value) const {
    return logarithmic_ ? model::log(value) : (value - middle()) / half_width();
  }
  double nearest_level(double level) const {
    return std::clamp(static_cast<float>(level), lowest_, highest_);
  }

  /// At a bound it is the bound itself, whatever the rounding: a dt may be only just stable there.
  double value(double level) const {
    if (level <= lowest_) return bounds_[0];
    if (level >= highest_) return bounds_[1];
    return nearest_value(logarithmic_ ? model::exp(level) : middle() + level * half_width());
  }
  double nearest_value(double value) const { return std::clamp(value, bounds_[0], bounds_[1]); }

  /// The derivative of a target by the level, where it has this value.
  double rate(double value) const { return logarithmic_ ? value : half_width(); }

  /// No iteration changes a level by more, since the loss is far from its model beyond that. A
  /// fibre that outruns its neighbours may end up half a turn from them, and stay there.
  double longest_move() const { return logarithmic_ ? 1 : (fibre_ ? 0.15 : 0.5); }

  bool on_bound(double level) const { return level <= lowest_ || level >= highest_; }

  /// Whether the slope presses the level against a bound.
  bool holds(Iterate at) const {
    return (at.level <= lowest_ && at.slope > 0) || (at.level >= highest_ && at.slope < 0);
  }

 private:
  double middle() const { return bounds_[0] + half_width(); }
  double half_width() const { return (bounds_[1] - bounds_[0]) / 2; }

  bool logarithmic_;
  bool fibre_;
  std::array<double, 2> bounds_;
  float lowest_;
  float highest_;
};

}  // namespace adhex::fit
