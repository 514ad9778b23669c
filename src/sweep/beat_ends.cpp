#include "sweep/beat_ends.hpp"

#include <algorithm>

#include "model/observables/names.hpp"
#include "sweep/in_transit.hpp"

namespace adhex::sweep {

using model::Vector;

Values shifted(const fit::Registers& registers, const std::string& name, double shift) {
  Values values = registers.read(name);
  if (shift == 0) return values;
  const Values& direction = registers.read(direction_name(name));
  for (std::size_t i = 0; i < values.size(); ++i) values[i] += shift * direction[i];
  return values;
}

const model::EndStates& BeatEnds::states() const {
  static const model::EndStates none;
  const std::optional<model::EndStates>& given = problem_.beats[beat_].states;
  ADHEX_CHECK(!given || !problem_.sleeps);
  return given ? *given : none;
}

int BeatEnds::field_of(const std::string& state) const {
  const std::vector<model::StateInfo>& all = equation_of(problem_).info().states;
  return static_cast<int>(std::ranges::find(all, state, &model::StateInfo::name) - all.begin());
}

Values BeatEnds::read(Vector vector, const std::string& state) {
  Values values(owned_.size());
  stepper_.state().read(vector, field_of(state), owned_, values);
  return values;
}

void BeatEnds::put(const std::string& name, Values values) {
  const Parity parity = parity_of_values(values);
  registers_.put(name, std::move(values), parity);
}

void BeatEnds::start_state() {
  for (const std::string& state : states().initial) {
    const std::string name = model::initial_name(state, beat_);
    Values moved;
    if (std::ranges::count(prepared_.shifted, name) > 0)
      moved = shifted(registers_, name, prepared_.shift);
    stepper_.state().write(Vector::state, field_of(state), owned_,
                           moved.empty() ? registers_.read(name) : moved);
  }
  // A recomputation from a flipped input would fail its hash, and blame no memory.
  if (!states().initial.empty()) registers_.check();
}

void BeatEnds::end_state() {
  for (const std::string& state : states().written)
    put(model::final_name(state, beat_), read(Vector::state, state));
}

void BeatEnds::restore(std::span<const Bytes> final_states) {
  ADHEX_CHECK(final_states.size() == states().written.size());
  for (std::size_t i = 0; i < final_states.size(); ++i)
    put(model::final_name(states().written[i], beat_), final_states[i].to_vector<double>());
}

void BeatEnds::start_tangent() {
  for (const std::string& state : states().differentiated) {
    stepper_.state().write(Vector::tangent, field_of(state), owned_,
                           registers_.read(direction_name(model::initial_name(state, beat_))));
  }
}

void BeatEnds::end_tangent(std::span<double> change) {
  for (const std::string& state : states().weighed) {
    stepper_.state().read(Vector::tangent, field_of(state), owned_, change.first(owned_.size()));
    change = change.subspan(owned_.size());
  }
}

void BeatEnds::start_adjoint(std::span<const double> pull) {
  for (const std::string& state : states().weighed) {
    Values scaled = stepper_.adjoint_factors();
    for (std::size_t i = 0; i < scaled.size(); ++i) scaled[i] *= pull[i];
    stepper_.state().write(Vector::adjoint, field_of(state), owned_, scaled);
    pull = pull.subspan(scaled.size());
  }
}

// Adding +0 drops the sign of a zero, which values beyond the block may have decided.
void BeatEnds::end_adjoint() {
  for (const std::string& state : states().differentiated) {
    const Values factors = stepper_.adjoint_factors();
    Values gradient = read(Vector::adjoint, state);
    for (std::size_t i = 0; i < gradient.size(); ++i) gradient[i] = gradient[i] / factors[i] + 0.0;
    put(model::gradient_name(model::initial_name(state, beat_)), std::move(gradient));
  }
}

}  // namespace adhex::sweep
