#include "protocol/pause.hpp"
#include "model/observables/observable.hpp"

namespace adhex {

bool can_pause(const Job& job) {
  if (job.kind != JobKind::gradient || job.problem.beats.size() != 1) return false;
  const model::Beat& beat = job.problem.beats.front();
  if (!beat.frames.empty()) return false;
  return std::ranges::all_of(observables_of(beat), [&](const model::Observable& output) {
    const model::Observation loss = output.term(beat).observation;
    return loss == model::Observation::none || loss == model::Observation::cotangent;
  });
}

Inputs cotangents_of(const Job& job) {
  Inputs found;
  const model::Beat& beat = job.problem.beats.front();
  for (const model::Observable& output : observables_of(beat)) {
    for (const std::string& name : output.input_names(beat, 0)) {
      if (job.inputs.contains(name)) found[name] = job.inputs.at(name);
    }
  }
  return found;
}

}  // namespace adhex
