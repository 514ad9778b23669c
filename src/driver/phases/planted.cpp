#include "driver/phases/planted.hpp"

#include <cmath>

namespace adhex::driver {
namespace {

using What = sweep::Plant::What;

sweep::Plant plant(const Runner& runner, What what) {
  const Job& job = runner.assignment.job;
  return {what, job.larchmont_seed.value(), job.fit.unknowns.size() == 1};
}

}  // namespace

Routine record_planted(Runner& runner) {
  Evaluator::Request request{{plant(runner, What::fields)}};
  co_await runner.evaluate(std::move(request));
  Ops ops{plant(runner, What::recording),
          sweep::Copy{sweep::Plant::recorded_name, model::observed_name(0)}};
  co_await runner.run(std::move(ops));
}

Routine score_planted(Runner& runner) {
  Ops ops{plant(runner, What::score)};
  sweep::Totals totals;
  co_await runner.run(std::move(ops), totals);
  auto sum = totals.sums.begin();
  for (const std::string& name : differentiated(runner.problem)) {
    const double left = (sum++)->value();
    const double first = (sum++)->value();
    if (first > 0) runner.outcome.field_errors[name] = std::sqrt(left / first);
  }
}

}  // namespace adhex::driver
