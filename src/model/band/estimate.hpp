// How far a gradient that slept may be from its dense run's, by cause: see bound.hpp.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "base/fields.hpp"

namespace adhex::model {

/// Of one array. Each number is a share of the bound, so they may add up to 1.
struct Estimate {
  std::string array;    ///< A parameter's, or "loss".
  double rounding = 0;  ///< Of the times. It is infinite if a premise of the band has failed.
  double slopes = 0;    ///< The rounding of the times' slopes.
  double drift = 0;     ///< Only in results up to release 0.6.0, whose band could delay a front.
  double kinks = 0;     ///< See kinks.hpp.
  double leak = 0;      ///< See leak.hpp.
  ADHEX_FIELDS(array, rounding, slopes, drift, kinks, leak)

  double total() const { return rounding + slopes + drift + kinks + leak; }
  std::array<std::pair<std::string_view, double>, 5> terms() const {
    return {{{"rounding", rounding},
             {"slopes", slopes},
             {"drift", drift},
             {"kinks", kinks},
             {"leak", leak}}};
  }
};

/// Such as "sigma_t may be off by 1.2 of its bound (rounding 0.1, slopes 0.02, ...)".
std::string describe(const Estimate& estimate);

}  // namespace adhex::model
