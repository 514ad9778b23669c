// Units as people, netCDF and pint write them: "mS/cm", "S m-1", "microfarad / centimeter ** 2".
// Only metric multiples are known, so two units of one quantity differ by a power of ten.
#pragma once

#include <optional>
#include <string_view>

namespace adhex::formats {

/// A change of unit. It divides where it can, so that 1500 um is exactly 1.5 mm.
struct UnitChange {
  double times = 1;
  double over = 1;

  double operator()(double value) const { return value * times / over; }
};

bool is_unit(std::string_view text);

/// Nothing unless both are known units of one quantity, or are the same text. If `given` is empty,
/// nothing changes.
std::optional<UnitChange> find_unit_change(std::string_view given, std::string_view wanted);

/// The same, where nothing is bad input.
UnitChange unit_change(std::string_view given, std::string_view wanted);

inline bool is_same_unit(std::string_view one, std::string_view other) {
  return !one.empty() && find_unit_change(one, other).value_or(UnitChange{0})(1) == 1;
}

inline double in_unit(double value, std::string_view given, std::string_view wanted) {
  return unit_change(given, wanted)(value);
}

}  // namespace adhex::formats
