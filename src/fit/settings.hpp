// What a fit is asked to do.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.hpp"

namespace adhex::fit {

inline const char* const scale_name = "scale";

/// One fitted field: a parameter, or a factor that multiplies the first guess of each target.
struct Unknown {
  std::string name;                  ///< A parameter's name, or "scale".
  std::vector<std::string> targets;  ///< The parameters that it moves.
  /// Of the parameter itself, or of the factor for "scale".
  std::array<double, 2> bounds{};
  ADHEX_FIELDS(name, targets, bounds)

  bool is_factor() const { return name != targets.front(); }
};

enum class Regulariser : std::uint8_t { smoothness, total_variation };

struct Settings {
  std::vector<Unknown> unknowns;
  int iterations = 50;
  Regulariser regulariser = Regulariser::smoothness;
  std::optional<double> weight;
  /// If not 0, the fitted fields are constant on each label of the input "regions", whose labels
  /// are 0 .. regions - 1.
  int regions = 0;
  ADHEX_FIELDS(unknowns, iterations, regulariser, weight, regions)
};

/// A fit's inputs hold each target's first guess under this name, always as a field.
inline std::string guess_name(const std::string& parameter) { return "guess_" + parameter; }

/// An optional input for a fit of a factor: its first target, as an earlier fit of the same job
/// left it. The factor then starts there, and its bounds and its regulariser stay what they were.
inline const char* const continued_name = "continued";

/// The regulariser's weight: the one given, or the default.
double regulariser_weight(const Settings& settings);

}  // namespace adhex::fit
