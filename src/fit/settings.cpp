#include "fit/settings.hpp"

#include <algorithm>

namespace adhex::fit {
namespace {

// The misfit and the regulariser are both means, and the slope is taken in mm, so one weight suits
// every spacing and every size of tissue. Regions are meant to differ, and get none.
double plain_weight(const Settings& settings) {
  constexpr double smoothness = 0.005;      // ms^2 mm^2
  constexpr double total_variation = 0.03;  // ms^2 mm
  if (settings.weight && !settings.automatic) return *settings.weight;
  if (settings.regions > 0) return 0;
  return settings.regulariser == Regulariser::smoothness ? smoothness : total_variation;
}

// Fibres have no scars, and a weak regulariser leaves single cells stuck across their neighbours.
double fibre_weight(const Settings& settings) {
  const double stiffer = settings.regulariser == Regulariser::smoothness ? 40 : 4;
  return settings.fibre_weight.value_or(stiffer * plain_weight(settings));
}

}  // namespace

Settings going_on(Settings settings) {
  if (const std::optional<Continuation>& first = settings.continuation) {
    settings.iterations = first->iterations;
    settings.smoothings = first->smoothings;
    settings.fields_first = first->fields_first;
    settings.recovery = first->recovery;
  }
  return settings;
}

Settings afresh(Settings settings) {
  if (settings.continuation) {
    settings.sources = settings.continuation->own_sources;
    settings.inside = settings.continuation->own_inside;
  }
  return settings;
}

const Unknown& weighed(const Settings& settings) {
  const auto found = std::ranges::find_if_not(settings.unknowns, &Unknown::is_fibre);
  return found == settings.unknowns.end() ? settings.unknowns.front() : *found;
}

double regulariser_weight(const Settings& settings, const Unknown& unknown) {
  return unknown.is_fibre() ? fibre_weight(settings) : plain_weight(settings);
}

// The misfit is a mean, so a few noisy times pull as hard as a whole map, in which the noise
// averages out. The powers and the ceiling are measured: see journal/regulariser-weight.md.
bool strengthen_defaults(Settings& settings, double cells_per_time) {
  constexpr double dense = 2;
  if (settings.weight || settings.regions > 0 || cells_per_time <= dense) return false;
  const double growth = std::min(cells_per_time / dense, most_growth);
  if (!settings.fibre_weight && std::ranges::any_of(settings.unknowns, &Unknown::is_fibre)) {
    settings.fibre_weight = growth * fibre_weight(settings);
  }
  const bool quadratic = settings.regulariser == Regulariser::smoothness;
  settings.weight = (quadratic ? growth * growth : growth) * plain_weight(settings);
  return true;
}

// A fit with a coarse grid ends at gains of a thousandth, and others may go on to a millionth.
std::optional<double> Settings::trial_tolerance(double of_job) const {
  if (tolerance && *tolerance <= of_job) return std::nullopt;
  return tolerance.value_or(std::max(of_job, coarse ? 1e-5 : 1e-6));
}

}  // namespace adhex::fit
