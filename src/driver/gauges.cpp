#include "driver/gauges.hpp"

#include <algorithm>

namespace adhex::driver {
namespace {

bool is_gauged(const model::Parameter& parameter) {
  return std::ranges::count(model::gauged_parameters, parameter.name) > 0;
}

}  // namespace

void add_tissue_gauges(const model::Problem& problem, sweep::Ops& ops) {
  for (const model::Parameter& parameter : problem.parameters) {
    if (is_gauged(parameter) && !parameter.uniform) ops.emplace_back(sweep::Gauge{parameter.name});
  }
}

model::TissueSizes gauged_tissue(const model::Problem& problem, const sweep::Totals& totals) {
  const auto cells = static_cast<double>(model::tissue_cells(problem));
  model::TissueSizes tissue;
  auto sum = totals.sums.rbegin();
  auto maximum = totals.maxima.rbegin();
  for (auto given = problem.parameters.rbegin(); given != problem.parameters.rend(); ++given) {
    if (!is_gauged(*given)) continue;
    const std::optional<double>& uniform = given->uniform;
    tissue[given->name] =
        uniform ? model::ParameterSize{*uniform, *uniform, *uniform}
                : model::ParameterSize{(sum++)->value() / cells, 1 / *maximum++, *maximum++};
  }
  return tissue;
}

}  // namespace adhex::driver
