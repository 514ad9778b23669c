#include "model/reference/sleep.hpp"

#include <cmath>

namespace adhex::model::reference {

Sleep::Sleep(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs)
    : cells_(cells), rule_(problem, cells) {
  Fields padded;
  for (const Parameter& parameter : problem.parameters) {
    if (parameter.uniform) continue;
    padded[parameter.name] = cells.pad(input_field(inputs, parameter.name, cells));
  }
  rule_.set_parameters(padded);
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    places_.push_back(static_cast<std::uint32_t>(cells.owned().index(cell)));
  });
}

Departure Sleep::departure_of(const State& state) const {
  const std::size_t states = state.size() / places_.size();
  return [this, &state, states](const Box& box, double rest) {
    double most = 0;
    cells_.for_each(box, [&](Index cell, std::size_t /*i*/) {
      const double v = state[cells_.owned_index(cell) * states];
      most = std::isnan(v) ? INFINITY : std::max(most, std::abs(v - rest));
    });
    return most;
  };
}

void Sleep::look(int step, const State& state) {
  if (step % band::period_steps != 0) return;
  const Departure departure = departure_of(state);
  rule_.observe(band::period_of(step), departure);
  rule_.decide(band::period_of(step), departure);
}

void Sleep::note_crossing(std::size_t cell, int step) {
  const Sample crossing{.cell = places_[cell], .step = step};
  rule_.note({&crossing, 1});
}

}  // namespace adhex::model::reference
