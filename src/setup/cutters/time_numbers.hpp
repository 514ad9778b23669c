// How a file holds its recorded times. A mark for "no time" is a round number there, and need not
// be one in ms.
#pragma once

#include <cmath>

#include "formats/array.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

struct TimeNumbers {
  UnitChange to_ms;
  double step = 0;  ///< ms between the times, if they are stored as scaled integers.

  static TimeNumbers of(const Array& times) {
    const std::size_t place = times.electrodes ? 3 : 0;
    const UnitChange change =
        place < times.unit_changes.size() ? times.unit_changes[place] : UnitChange{};
    return {change, change(times.resolution)};
  }
  double in_file(double ms) const { return ms * to_ms.over / to_ms.times; }
  /// Whether the file's `number` reads as this time.
  bool is(double ms, double number) const { return std::abs(ms - to_ms(number)) <= 0.51 * step; }
  bool is_whole(double ms) const {
    return step > 0 || ms == std::floor(ms) || is(ms, std::nearbyint(in_file(ms)));
  }
};

}  // namespace adhex::setup
