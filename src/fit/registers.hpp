// The registers of one unknown, and what they hold.
//
// Each of its components has levels (see range.hpp), and "slopes": the loss's derivatives by them.
// Levels are always exact in single precision, so that an iteration's level and slope share one
// register. That halves what the history takes in memory, on disk and on the wire.
#pragma once

#include <string>

#include "fit/range.hpp"
#include "fit/register_file.hpp"

namespace adhex::fit {

inline const char* const regions_name = "regions";

/// The levels and the slopes of the evaluation in hand.
inline std::string level_name(const std::string& component) { return "level." + component; }
inline std::string slope_name(const std::string& component) { return "slope." + component; }

/// The kept registers of an evaluation: its Iterates, and a target's values.
inline std::string iterate_name(const std::string& component, int evaluation) {
  return "iterate." + component + "." + std::to_string(evaluation);
}
inline std::string value_name(const std::string& target, int evaluation) {
  return "value." + target + "." + std::to_string(evaluation);
}

/// The preconditioned part of a direction, which is kept from the evaluation that first tries it.
inline std::string step_name(const std::string& component, int evaluation) {
  return "step." + component + "." + std::to_string(evaluation);
}

/// The levels that a descent begins at, if not those of the first guess.
inline std::string start_name(const std::string& component) { return "start." + component; }

/// Among kept registers, it stands before those of the coarse grid.
inline const std::string coarse_prefix = "coarse.";
/// The kept copy of a coarse grid's recording or weights, as they were anchored after a pass.
inline std::string anchored_name(const std::string& input, int pass) {
  return input + "." + std::to_string(pass);
}

}  // namespace adhex::fit
