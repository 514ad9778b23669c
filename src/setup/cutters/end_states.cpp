#include "setup/cutters/end_states.hpp"

#include "model/equation.hpp"
#include "model/observables/names.hpp"

namespace adhex::setup {
namespace {

std::vector<std::string> states_with_gradient(const JobFile& file) {
  const bool has_gradient = file.kind == JobKind::gradient || file.kind == JobKind::verify ||
                            file.purpose == Purpose::misfit;
  return has_gradient ? file.differentiated_states : std::vector<std::string>();
}

bool has_end_states(const JobFile& file, const BeatSpec& beat) {
  return !beat.states.initial.empty() || beat.states.writes_final ||
         !states_with_gradient(file).empty();
}

}  // namespace

bool has_end_states(const JobFile& file) {
  return std::ranges::any_of(file.beats,
                             [&](const BeatSpec& beat) { return has_end_states(file, beat); });
}

EndStateCutter::EndStateCutter(const JobFile& file, int beat, ArrayShelf& shelf, const Grid& grid)
    : beat_(beat) {
  if (!has_end_states(file, file.beats[beat])) return;
  const EndStatesSpec& spec = file.beats[beat].states;
  model::EndStates& states = states_.emplace();
  states.differentiated = states_with_gradient(file);
  for (const model::StateInfo& state : model::find_equation(file.model)->info().states) {
    const std::string& name = state.name;
    // `verify` moves a state that is differentiated, so that is an input even if it is the usual.
    if (spec.initial.contains(name) || std::ranges::count(states.differentiated, name) > 0) {
      const FieldSpec usual{"differentiate", state.initial};
      states.initial.push_back(name);
      spreads_.try_emplace(name);
      initial_.try_emplace(model::initial_name(name, beat),
                           spec.initial.contains(name) ? spec.initial.at(name) : usual, shelf,
                           grid);
    }
    if (spec.writes_final) states.written.push_back(name);
    if (!spec.cotangents.contains(name)) continue;
    states.weighed.push_back(name);
    cotangents_.try_emplace(model::final_cotangent_name(name, beat), spec.cotangents.at(name),
                            shelf, grid);
  }
}

void EndStateCutter::cut(const Block& block) {
  for (auto& [state, spread] : spreads_) {
    const std::string input = model::initial_name(state, beat_);
    spread.add(cut_finite(initial_.at(input), "a state", input, block));
  }
  for (const auto& [input, field] : cotangents_) cut_finite(field, "a cotangent", input, block);
}

}  // namespace adhex::setup
