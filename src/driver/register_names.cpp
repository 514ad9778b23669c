#include "driver/register_names.hpp"

#include "model/readout.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

sweep::Names outputs_of_beats(const model::Problem& problem, std::size_t beats) {
  sweep::Names names;
  for (int beat = 0; std::cmp_less(beat, std::min(beats, problem.beats.size())); ++beat)
    std::ranges::copy(model::readout_names(problem, beat), std::back_inserter(names));
  return names;
}

sweep::Names differentiated(const model::Problem& problem) {
  sweep::Names names;
  for (const model::Parameter& parameter : problem.parameters) {
    if (parameter.differentiate) names.push_back(parameter.name);
  }
  return names;
}

sweep::Names variables_and_states(const model::Problem& problem) {
  sweep::Names names = variables(problem);
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat)
    std::ranges::move(differentiated_states(problem, beat), std::back_inserter(names));
  return names;
}

sweep::Names gradients_of_beat(const model::Problem& problem, int beat) {
  sweep::Names names = differentiated_states(problem, beat);
  std::ranges::transform(names, names.begin(), model::gradient_name);
  return names;
}

sweep::Names variables(const model::Problem& problem) {
  sweep::Names names = differentiated(problem);
  if (has_sources(problem)) names.emplace_back(model::sources_name);
  return names;
}

}  // namespace adhex::driver
