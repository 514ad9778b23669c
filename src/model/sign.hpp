// The values that a model allows a parameter. Any other is bad input.
#pragma once

#include <cstdint>
#include <string_view>

namespace adhex::model {

enum Sign : std::uint8_t { any_sign, positive, not_negative };

constexpr bool allows(Sign sign, double value) {
  return sign == any_sign || value > 0 || (sign == not_negative && value == 0);
}

/// To follow "must be".
constexpr std::string_view describe(Sign sign) {
  if (sign == any_sign) return "of any sign";
  return sign == positive ? "above 0" : "0 or more";
}

}  // namespace adhex::model
