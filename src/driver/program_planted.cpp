// A benchmark's fit, whose recording the nodes make by one forward run of planted fields.
#include <cmath>

#include "driver/program.hpp"

namespace adhex::driver {

using What = sweep::Plant::What;

sweep::Plant Program::plant(What what) const {
  const Job& job = assignment_.job;
  return {what, job.larchmont_seed.value(), job.fit.unknowns.size() == 1};
}

Routine Program::record_planted() {
  Evaluator::Request request{{plant(What::fields)}};
  co_await evaluate(std::move(request));
  Ops ops{plant(What::recording),
          sweep::Copy{sweep::Plant::recorded_name, model::observed_name(0)}};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
}

Routine Program::score_planted() {
  Ops ops{plant(What::score)};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  auto sum = totals.sums.begin();
  for (const std::string& name : differentiated(problem_)) {
    const double left = (sum++)->value();
    const double first = (sum++)->value();
    if (first > 0) outcome_.field_errors[name] = std::sqrt(left / first);
  }
}

}  // namespace adhex::driver
