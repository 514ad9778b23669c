// What a finished fit says of itself. A search that has ended at a minimum has "converged" only if
// every beat's residuals look like noise, in size and in pattern.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "protocol/outcome.hpp"

namespace adhex::driver {

struct Evidence {
  std::string reason;  ///< Why the search ended.
  bool at_minimum = false;
  std::span<const BeatOutcome> beats;
  std::optional<double> noise;  ///< In ms, if the user has given it.
  double on_bound = 0;          ///< The share of the fitted cells.
};

std::string verdict(const Evidence& evidence);

}  // namespace adhex::driver
