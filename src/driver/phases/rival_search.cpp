#include "driver/phases/rival_search.hpp"

#include <algorithm>

#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

/// What a point that is set aside costs of the preference.
constexpr double cost_of_suspect = 9;

double suspects_in(std::span<const saves::BeatState> beats) {
  std::uint64_t suspects = 0;
  for (const saves::BeatState& beat : beats)
    suspects += beat.outcome.findings.value_or(fit::Findings()).suspects;
  return static_cast<double>(suspects);
}

}  // namespace

double preference_for(const Search& rival, const Fitted& fitted) {
  const std::vector<fit::Iteration>& history = rival.optimiser().history();
  const double own = fitted.ending.history.back().loss;
  const double other = history.empty() ? own : history.back().loss;
  // Each loss is about half of the noise's variance.
  const double saved = own + other > 0 ? 2 * (own - other) / (own + other) : 0;
  return saved * fitted.freedom().points + cost_of_suspect * (suspects_in(fitted.ending.beats) -
                                                              suspects_in(fitted.fit.runner.beats));
}

sweep::Names fitted_conductivities(const fit::Settings& settings) {
  sweep::Names found;
  for (const fit::Unknown& unknown : settings.unknowns)
    std::ranges::copy_if(unknown.targets, std::back_inserter(found), model::is_conductivity);
  return found;
}

void add_differing(const std::string& field, const fit::Multiple& other, double ratio,
                   const std::string& marks, Ops& ops) {
  using fit::Combine;
  using fit::Map;
  const std::string excess = marks + ".excess";
  const fit::Multiple fitted{1, sweep::fitted_name(field)};
  for (const auto& [high, low] : {std::pair(fitted, other), std::pair(other, fitted)}) {
    ops.insert(ops.end(), {Combine{excess, {high, {-ratio * low.factor, low.name}}},
                           Map{Map::positive, excess}, Combine{marks, {{1, marks}, {1, excess}}},
                           Map{Map::positive, marks}});
  }
  ops.emplace_back(fit::Drop{{excess}});
}

}  // namespace adhex::driver
