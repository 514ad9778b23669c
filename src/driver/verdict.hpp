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

/// Whether a beat's residuals are too large, or have a shape, or no front reached them.
bool misses_the_recordings(const Evidence& evidence);

/// The `verdict` of a fit that fails one more check, of which `sentences` tell. They may be empty.
std::string with_fault(std::string verdict, const std::string& sentences);

}  // namespace adhex::driver
