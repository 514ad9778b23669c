#include "driver/phases/fit_phase.hpp"

#include "driver/phases/fitted.hpp"
#include "driver/phases/search.hpp"

namespace adhex::driver {

Saving FitPhase::saving() const {
  return search() != nullptr ? search()->saving() : Saving::always;
}

bool FitPhase::reverses() const { return search() != nullptr && search()->reverses(); }

StandIns FitPhase::stand_ins() const {
  return {search() != nullptr ? search()->start().inside : Fitted(fit_).start().inside};
}

FitPhase::Preview FitPhase::preview() const {
  if (fit_.saved.ending) return {fit_.saved.ending->history, sweep::fitted_name};
  if (search() == nullptr) return {};
  return {search()->history(), std::bind_front(&fit::Optimiser::accepted, &search()->optimiser())};
}

}  // namespace adhex::driver
