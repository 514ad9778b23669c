#include "formats/result/sources.hpp"

#include <nlohmann/json.hpp>

#include "fit/lbfgs.hpp"
#include "fit/starts.hpp"
#include "model/sources.hpp"

namespace adhex::formats {
namespace {

using Json = nlohmann::ordered_json;

fit::InsideBeats start_of(const Result& result) {
  return result.outcome.history.empty() ? fit::InsideBeats() : result.outcome.history.back().inside;
}

Json source_json(std::size_t number, const model::Stimulus& source, const model::Stimulus& first) {
  const model::Smooth& smooth = source.smooth.value();
  Json json = {{"stimulus", number},
               {"center", source.center},
               {"start", smooth.start},
               {"speed", model::enters(source) ? Json(smooth.speed) : Json()},
               {"radius", source.radius},
               {"duration", smooth.duration},
               {"amplitude", source.amplitude},
               {"first_center", first.center},
               {"found", smooth.found}};
  if (smooth.pulse == model::Pulse::contained) json["pulse"] = "contained";
  if (const auto& entrance = smooth.entrance) {
    json["entrance"] = {
        {"center", entrance->center}, {"radius", entrance->radius}, {"site", entrance->site}};
  }
  return json;
}

Json gradient_json(std::span<const double> slopes) {
  return {{"center", Point{slopes[0], slopes[1], slopes[2]}},
          {"start", slopes[model::source_start]},
          {"radius", slopes[model::source_radius]},
          {"speed", slopes[model::source_speed]}};
}

}  // namespace

model::Problem fitted_problem(const Result& result) {
  model::Problem problem = result.job.problem;
  if (!result.outcome.history.empty())
    place_sources(result.outcome.history.back().sources, problem);
  for (const int beat : start_of(result)) {
    for (model::Stimulus& source : problem.beats.at(beat).stimuli) {
      if (source.smooth) source.smooth->entrance.reset();
    }
  }
  return problem;
}

std::string fitted_input(const Result& result, int beat, const std::string& name) {
  const std::string inside = fit::inside_name(name);
  return start_of(result).contains(beat) && result.job.inputs.contains(inside) ? inside : name;
}

Json sources_json(const Result& result) {
  const model::Problem fitted = fitted_problem(result);
  model::Problem first = result.job.problem;
  if (const fit::InsideBeats start = start_of(result); !start.empty())
    place_sources(fit::first_sources(fit::started_from(result.job.fit, start)), first);
  std::span<const double> slopes = result.outcome.source_gradient;
  Json beats = Json::array();
  for (std::size_t beat = 0; beat < fitted.beats.size(); ++beat) {
    Json& list = beats.emplace_back(Json::array());
    const std::vector<model::Stimulus>& stimuli = fitted.beats[beat].stimuli;
    for (std::size_t i = 0; i < stimuli.size(); ++i) {
      if (!stimuli[i].smooth) continue;
      list.push_back(source_json(i, stimuli[i], first.beats[beat].stimuli[i]));
      if (slopes.size() < model::source_numbers) continue;
      list.back()["gradient"] = gradient_json(slopes);
      slopes = slopes.subspan(model::source_numbers);
    }
  }
  return beats;
}

}  // namespace adhex::formats
