#include "protocol/pause.hpp"

namespace adhex {

bool can_pause(const Job& job) {
  using model::Observation;
  const auto is_linear = [](Observation loss) {
    return loss == Observation::none || loss == Observation::cotangent;
  };
  const std::vector<model::Beat>& beats = job.problem.beats;
  return job.kind == JobKind::gradient && beats.size() == 1 && is_linear(beats[0].of_times()) &&
         is_linear(beats[0].of_traces());
}

Inputs cotangents_of(const Job& job) {
  Inputs found;
  for (const std::string& name :
       {model::observed_name(0), model::observed_traces_name(job.problem.beats.front(), 0)}) {
    if (job.inputs.contains(name)) found[name] = job.inputs.at(name);
  }
  return found;
}

}  // namespace adhex
