// The gains of an ECG's two groups of leads. A body's surface and its lungs raise the limb leads
// and the chest leads by different factors, so the chest leads may have a further gain.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

namespace adhex::model {

/// For the limb leads and the chest leads: the sums of the simulation times the recording, and
/// times itself.
class GroupSums {
 public:
  /// The further gain is within this factor of 1. So neither group can be inverted or left out.
  static constexpr double widest_ratio = 4;

  void add(bool is_chest, double product, double square) {
    products_[is_chest ? 1 : 0] += product;
    squares_[is_chest ? 1 : 0] += square;
  }

  /// What the best common gain then takes off the recording's sum of squares. It has that gain's
  /// sign.
  double explained(double chest_gain) const {
    const double product = products_[0] + chest_gain * products_[1];
    const double square = squares_[0] + chest_gain * chest_gain * squares_[1];
    return std::isnormal(square) ? product * std::abs(product) / square : 0;
  }

  /// It is 1 unless both groups have a signal. With `any_sign`, the common gain may be negative.
  double best_chest_gain(bool any_sign = false) const {
    if (!std::isnormal(squares_[0]) || !std::isnormal(squares_[1])) return 1;
    const double free = products_[1] / squares_[1] / (products_[0] / squares_[0]);
    const double near = std::isnan(free) ? 1 : std::clamp(free, 1 / widest_ratio, widest_ratio);
    return std::ranges::max({near, 1 / widest_ratio, widest_ratio}, {}, [&](double gain) {
      return any_sign ? std::abs(explained(gain)) : explained(gain);
    });
  }

 private:
  std::array<double, 2> products_{};
  std::array<double, 2> squares_{};
};

}  // namespace adhex::model
