// The registers of one unknown, and what they hold.
//
// A "level" is the logarithm of the unknown, and a "slope" the loss's derivative by the level.
// Levels are always exact in single precision, so that an iteration's level and slope share one
// register. That halves what the history takes in memory, on disk and on the wire.
#pragma once

#include <algorithm>
#include <bit>
#include <string>

#include "base/error.hpp"
#include "fit/settings.hpp"
#include "grid/cells.hpp"
#include "model/numbers/math.hpp"

namespace adhex::fit {

inline const char* const regions_name = "regions";

/// The levels and the slopes of the evaluation in hand.
inline std::string level_name(const Unknown& unknown) { return "level." + unknown.name; }
inline std::string slope_name(const Unknown& unknown) { return "slope." + unknown.name; }

/// The kept registers of an evaluation: its Iterates, and a target's values.
inline std::string iterate_name(const Unknown& unknown, int evaluation) {
  return "iterate." + unknown.name + "." + std::to_string(evaluation);
}
inline std::string value_name(const std::string& target, int evaluation) {
  return "value." + target + "." + std::to_string(evaluation);
}

inline const Values& read_register(const Fields& registers, const std::string& name) {
  const auto found = registers.find(name);
  if (found == registers.end()) bad_input("the fit lacks the field \"{}\"", name);
  return found->second;
}

struct Iterate {
  float level;
  float slope;

  static Iterate unpack(double bits) { return std::bit_cast<Iterate>(bits); }
  double pack() const { return std::bit_cast<double>(*this); }
};

/// An unknown's bounds, as levels.
class Range {
 public:
  explicit Range(const Unknown& unknown)
      : bounds_(unknown.bounds),
        lowest_(static_cast<float>(model::log(bounds_[0]))),
        highest_(static_cast<float>(model::log(bounds_[1]))) {}

  double nearest_level(double level) const {
    return std::clamp(static_cast<float>(level), lowest_, highest_);
  }

  /// At a bound it is the bound itself, whatever the rounding: a dt may be only just stable there.
  double value(double level) const {
    if (level <= lowest_) return bounds_[0];
    if (level >= highest_) return bounds_[1];
    return nearest_value(model::exp(level));
  }
  double nearest_value(double value) const { return std::clamp(value, bounds_[0], bounds_[1]); }

  /// Whether the slope presses the level against a bound.
  bool holds(Iterate at) const {
    return (at.level <= lowest_ && at.slope > 0) || (at.level >= highest_ && at.slope < 0);
  }

 private:
  std::array<double, 2> bounds_;
  float lowest_;
  float highest_;
};

}  // namespace adhex::fit
