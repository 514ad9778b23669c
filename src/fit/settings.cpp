#include "fit/settings.hpp"

namespace adhex::fit {
namespace {

// The misfit and the regulariser are both means, and the slope is taken in mm, so one weight suits
// every spacing and every size of tissue. Regions are meant to differ, and get none.
double plain_weight(const Settings& settings) {
  constexpr double smoothness = 0.005;      // ms^2 mm^2
  constexpr double total_variation = 0.03;  // ms^2 mm
  if (settings.weight) return *settings.weight;
  if (settings.regions > 0) return 0;
  return settings.regulariser == Regulariser::smoothness ? smoothness : total_variation;
}

}  // namespace

// Fibres have no scars, and a weak regulariser leaves single cells stuck across their neighbours.
double regulariser_weight(const Settings& settings, const Unknown& unknown) {
  if (!unknown.is_fibre()) return plain_weight(settings);
  const double stiffer = settings.regulariser == Regulariser::smoothness ? 40 : 4;
  return settings.fibre_weight.value_or(stiffer * plain_weight(settings));
}

}  // namespace adhex::fit
