// How a voltage is rounded. See grain.hpp for when, and why.
#pragma once

#include <cmath>

namespace adhex::model {

/// Adding a shift to a voltage and taking it off again rounds it to a multiple of the shift's last
/// bit.
struct VoltageGrain {
  double shift = 0;  ///< If it is 0, nothing is rounded.
  /// From this voltage on the grain is coarser. Two runs' roundings then differ by whole grains,
  /// which the plateau damps until none is left. A difference in the last bit would instead change
  /// the rounding of each sum that it enters, and so keep itself alive.
  double plateau = INFINITY;
  double plateau_shift = 0;
  double cut = 0;  ///< A smaller voltage becomes 0, so that tissue ahead of a front rests exactly.

  double rounded(double voltage) const {
    const double own = voltage < plateau ? shift : plateau_shift;
    voltage = (voltage + own) - own;
    return std::abs(voltage) < cut ? 0 : voltage;
  }
};

}  // namespace adhex::model
