#include "fit/optimiser.hpp"

#include "fit/lbfgs.hpp"
#include "fit/recovery_searches.hpp"
#include "fit/register_counts.hpp"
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

int most_registers(const Settings& settings) { return count_registers(settings).all(); }

}  // namespace adhex::fit
