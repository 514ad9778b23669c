#include "fit/register_counts.hpp"

#include <algorithm>

#include "fit/curvature.hpp"
#include "fit/smoother.hpp"

namespace adhex::fit {

int RegisterCounts::all() const {
  return working + between_beats + of_iterate + Curvature::most_pairs * of_pair;
}

int RegisterCounts::absent(std::optional<int> evaluations) const {
  const int pairs = std::min(evaluations.value_or(Curvature::most_pairs), Curvature::most_pairs);
  return between_beats + (pairs == 0 ? of_iterate : 0) + (Curvature::most_pairs - pairs) * of_pair;
}

RegisterCounts count_registers(const Settings& settings) {
  RegisterCounts counts{.working = 2};  // Optional inputs.
  int widest = 0;
  for (const Unknown& unknown : settings.unknowns) {
    const auto components = static_cast<int>(unknown.components().size());
    const auto targets = static_cast<int>(unknown.targets.size());
    counts.working += 2 * components + 2 * targets;     // Levels, slopes, a guess and the target.
    counts.of_iterate += 3 * components + 2 * targets;  // Two iterates, a step and two values.
    counts.of_pair += components;
    if (settings.recovery) counts.of_iterate += components + targets;
    widest = std::max(widest, components);
  }
  const int regulariser = 2 * widest + 1;  // Its padded vectors.
  counts.between_beats = regulariser + (settings.staged ? smoother_vectors : 0);
  return counts;
}

}  // namespace adhex::fit
