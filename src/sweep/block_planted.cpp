// A block's part in a fit to the Larchmont run's planted fields.
#include <cmath>

#include "model/larchmont.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {

Routine Block::run(const Plant& op) {
  if (op.what == Plant::What::recording) {
    // A front that is fitted a little too slow must still reach them all.
    const double latest = 0.97 * problem_->dt * problem_->steps;
    Values times = get(model::activation_name(0));
    for (double& time : times) time = time <= latest ? time : NAN;
    put(Plant::recorded_name, model::with_noise(std::move(times), *cells_, op.seed), false);
    co_return;
  }
  for (auto& [name, truth] : model::planted_fields(*cells_, op.seed, op.one_factor)) {
    if (op.what == Plant::What::fields) {
      put(name, std::move(truth), false);
      continue;
    }
    const Values& recorded = get(Plant::recorded_name);
    for (const Values* values : {&get(name), &get(fit::guess_name(name))}) {
      ExactSum squares;
      for (std::size_t i = 0; i < truth.size(); ++i) {
        const double error = (*values)[i] - truth[i];
        if (!std::isnan(recorded[i])) squares.add(error * error);
      }
      totals_.sums.push_back(squares);
    }
  }
}

}  // namespace adhex::sweep
