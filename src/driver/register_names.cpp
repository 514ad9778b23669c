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

sweep::Names variables(const model::Problem& problem) {
  sweep::Names names = differentiated(problem);
  if (has_sources(problem)) names.emplace_back(model::sources_name);
  return names;
}

}  // namespace adhex::driver
