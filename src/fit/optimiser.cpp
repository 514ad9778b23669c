#include "fit/optimiser.hpp"

#include "fit/curvature.hpp"
#include "fit/lbfgs.hpp"
#include "fit/recovery_searches.hpp"
#include "fit/smoother.hpp"
#include "fit/two_grids.hpp"

namespace adhex::fit {

void forget_earlier_sources(std::vector<Iteration>& history) {
  for (std::size_t row = 0; row + 1 < history.size(); ++row) {
    history[row].sources = Values();
    history[row].evaluated.fronts = std::vector<Front>();
    history[row].evaluated.recorders = std::vector<Recorder>();
  }
}

std::unique_ptr<Optimiser> make_optimiser(const Settings& settings, const Bytes& state) {
  if (settings.recovery) return make_recovery_searches(settings, state);
  if (settings.coarse) return make_two_grids(settings, state);
  return make_descent(settings, state);
}

int most_registers(const Settings& settings) {
  // Beside the pairs: two more iterates, levels, slopes and a step.
  constexpr int for_component = Curvature::most_pairs + 5;
  constexpr int for_target = 4;  // Its guess, itself and two values.
  int count = 2;                 // Optional inputs.
  int widest = 0;
  for (const Unknown& unknown : settings.unknowns) {
    const auto components = static_cast<int>(unknown.components().size());
    count += for_component * components + for_target * static_cast<int>(unknown.targets.size());
    if (settings.recovery) count += components + static_cast<int>(unknown.targets.size());
    widest = std::max(widest, components);
  }
  const int regulariser = 2 * widest + 1;  // Its padded vectors.
  return count + regulariser + (settings.staged ? smoother_vectors : 0);
}

}  // namespace adhex::fit
