#include "setup/continuing/earlier_fields.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "fit/signatures.hpp"
#include "fit/trust.hpp"
#include "formats/job/sections.hpp"
#include "model/parameter_names.hpp"
#include "setup/cutters/find_grid.hpp"
#include "setup/velocities/tuner.hpp"

namespace adhex::setup {
namespace {

/// Since this version a velocity is converted for the diagonals too, and for the usual speed.
constexpr int numerics_of_tuning = 5;

bool was_tuned_before(const EarlierResult& earlier) {
  const bool upgraded = earlier.at("/job/upgraded") == true;
  const Json& numerics = earlier.at(upgraded ? "/job/settled_numerics" : "/job/numerics");
  return numerics.is_number() ? numerics < numerics_of_tuning : upgraded;
}

/// Whether a fit of 0.3.0 took the field from a fit before it. Its result does not hold that field.
bool took_without_writing(const EarlierResult& earlier, const std::string& name) {
  const Json& from = earlier.at("/keys/fit/continue_from");
  const auto took = [&](const std::string& key) {
    return std::ranges::any_of(array_names(from, key), [&](const std::string& array) {
      return earlier.at("/keys/inputs/hashes").contains(array) &&
             earlier.at("/keys/tissue/" + key) != array &&
             earlier.at("/keys/model/" + key) != array;
    });
  };
  return from.is_string() &&
         (took(name) || (velocity_names.contains(name) && took(velocity_names.at(name))));
}

/// Those of the model's fields that the result holds.
Names fields_in(const EarlierResult& earlier, const Names& kept, const JobFile& job) {
  if (earlier.has_json() && earlier.at("/kind") != "fit")
    bad_input("{} names a result that is no fit's, and so has nothing to take", earlier.key());
  const Names fields = varying_fields(job);
  Names held;
  for (const std::string& name : fields) {
    if (earlier.has_json() ? std::ranges::count(earlier.at("/outputs"), Json(name)) > 0
                           : earlier.find(name, job.arrays).has_value()) {
      held.push_back(name);
    } else if (took_without_writing(earlier, name) && std::ranges::count(kept, name) == 0) {
      bad_input(
          "{0}: that fit took {1} from {2}, and its result lacks it. Give that field in this job, "
          "and fit.keep_own = [\"{1}\"]",
          earlier.key(), name, earlier.at("/keys/fit/continue_from").get<std::string>());
    }
  }
  if (held.empty()) {
    bad_input("{}: there is no {}, nor any other field of {}", earlier.key(),
              array_names(std::filesystem::path(earlier.json_name()).parent_path(),
                          fields.empty() ? "field" : fields.front())
                  .front(),
              job.model);
  }
  return held;
}

bool is_on_another_spacing(const EarlierResult& earlier, JobFile& job) {
  if (!earlier.grid()) return false;
  ArrayShelf shelf(job);
  const Point spacing = job.grid.spacing ? *job.grid.spacing : find_grid(job, shelf).spacing;
  if (spacing == earlier.grid()->spacing) return false;
  job.grid.spacing = spacing;  // An earlier velocity's array must not give it.
  return true;
}

FieldSpec placed_field(const EarlierResult& earlier, const std::string& name, JobFile& job) {
  FieldSpec field = earlier.field(name, job.arrays);
  if (earlier.grid()) job.arrays.grids[*field.array()] = *earlier.grid();
  return field;
}

FieldSpec take_field(const EarlierResult& earlier, const std::string& name,
                     const std::optional<FieldSpec>& guess, JobFile& job) {
  FieldSpec field = placed_field(earlier, name, job);
  job.fit.replaced[*field.array()] = guess;
  return field;
}

/// For the rivals of a continued fit: see fit::Continuation.
void keep_own_guess(const std::string& name, JobFile& job) {
  if (!job.fit.settings.continuation) return;
  if (name == fit::fibres_name && job.fibres) job.fit.own_guesses[name] = *job.fibres;
  for (const std::string& part : name == fit::fibres_name ? fibre_names : Names{name}) {
    if (job.parameters.contains(part)) job.fit.own_guesses[part] = job.parameters.at(part);
  }
}

void take_bounds(const EarlierResult& earlier, const std::string& name, JobFile& job) {
  if (name == fit::fibres_name || velocity_names.contains(name)) return;
  const std::vector<Entry> ends =
      Entry(&earlier.at("/keys/fit/bounds"), earlier.key() + ": bounds").peek(name).list(2);
  if (ends.size() == 2) job.fit.earlier_bounds[name] = {ends[0].number(), ends[1].number()};
}

/// A held field has taken up the earlier fit's faults, so no check of the new fields can see them.
void take_trust_in_held(const EarlierResult& earlier, JobFile& job) {
  if (!job.fit.settings.continuation || model::find_equation(job.model)->scalar_cell() == nullptr)
    return;
  const auto has = [&](const std::string& name) { return earlier.find(name, job.arrays); };
  const auto trust_in = [](const std::string& name) {
    return fmt::format("{}_{}", fit::trust_name, name);
  };
  const bool has_fitted_recovery = std::ranges::any_of(earlier.at("/outputs"), [](const Json& one) {
    return one.is_string() && one.get<std::string>().starts_with("repolarisation");
  });
  std::set<std::string> arrays;
  for (const std::string& name : job.fit.unfitted) {
    const bool conducts = name == fit::fibres_name || fit::only_conducts({name, {name}});
    if (!conducts && has_fitted_recovery) continue;
    const std::string own = trust_in(
        model::is_conductivity(name) && has(trust_in(fit::scale_name)) ? fit::scale_name : name);
    arrays.insert(has(own) ? own : fit::trust_name);
  }
  for (const std::string& name : arrays) {
    if (has(name)) job.fit.held_trust.push_back(placed_field(earlier, name, job));
  }
}

bool has_another_model(const EarlierResult& earlier, const JobFile& job) {
  const Json& model = earlier.at("/job/model");
  return model.is_string() && model != job.model;
}

void note_other_model(const EarlierResult& earlier, JobFile& job) {
  if (!has_another_model(earlier, job)) return;
  job.fit.notes.push_back(
      fmt::format("{}: that fit's model is {}, so only the fields that {} has too are taken, and "
                  "the times will differ from that fit's",
                  earlier.key(), earlier.at("/job/model").get<std::string>(), job.model));
}

/// A job's fields are only as good as the fit that found them.
std::string quoted_verdict(const EarlierResult& earlier) {
  const Json& verdict = earlier.at("/verdict");
  if (!verdict.is_string() || verdict.get<std::string>().empty()) return "";
  return ". That fit's verdict was: " + verdict.get<std::string>();
}

/// A conductivity gives its velocity only on its own grid and with its own cell model. So with
/// another of either, a job that gives a velocity and does not fit it takes the earlier velocity.
void keep_velocities(const EarlierResult& earlier, JobFile& job) {
  const auto keeps_speed = [&] {
    return !is_on_another_spacing(earlier, job) && !has_another_model(earlier, job);
  };
  for (const std::string& name : job.fit.unfitted) {
    if (!velocity_names.contains(name)) continue;
    FieldSpec& field = job.parameters.at(name);
    if (!job.fit.replaced.at(*field.array()).value().is_velocity) continue;
    if (keeps_speed()) return;
    job.fit.replaced.erase(*field.array());
    field = placed_field(earlier, velocity_names.at(name), job);
    field.is_velocity = true;
  }
  // Likewise a fit of "scale" keeps the ratio that its own velocities have on its own grid.
  const auto across = job.fit.continued.find("sigma_t");
  if (across == job.fit.continued.end() || !job.parameters.at("sigma_t").is_velocity) return;
  if (keeps_speed()) return;
  job.fit.replaced.erase(*across->second.array());
  job.fit.continued.erase(across);
  job.fit.keeps_ratio = true;
}

}  // namespace

void take_fields(const EarlierResult& earlier, const Names& kept, JobFile& job) {
  Names names = fields_in(earlier, kept, job);
  const std::string first = names.front();
  std::erase_if(names, [&](const std::string& name) { return std::ranges::count(kept, name) > 0; });
  // A job that keeps all its own fields still lies where the fit, and so the fit's sites, did.
  if (names.empty() && earlier.find(first, job.arrays) && !job.grid.origin)
    job.grid.replaced.push_back(placed_field(earlier, first, job));
  for (const std::string& name : names) {
    const bool is_fibre = name == fit::fibres_name;
    const fit::Unknown* unknown = unknown_for(job, is_fibre ? fibre_names[0] : name);
    if (unknown == nullptr) {
      job.fit.unfitted.push_back(name);
      take_bounds(earlier, name, job);
    }
    if (unknown != nullptr && !unknown->is_factor()) keep_own_guess(name, job);
    if (is_fibre) {
      job.fibres = take_field(earlier, name, job.fibres, job);
      for (const std::string& part : fibre_names) job.parameters.erase(part);
    } else if (unknown != nullptr && unknown->is_factor()) {
      // A factor keeps the first guess that it multiplies, or its bounds would move.
      job.fit.continued[name] = take_field(earlier, name, std::nullopt, job);
    } else {
      job.parameters[name] = take_field(earlier, name, job.parameters[name], job);
    }
  }
  keep_velocities(earlier, job);
  if (const Json& step = earlier.at("/job/dt"); step.is_number())
    job.fit.earlier_step = step.get<double>();
  if (earlier.at("/keys/grid/quadrature") == "nodal")
    job.fit.earlier_quadrature = model::Quadrature::nodal;
  note_other_model(earlier, job);
  if (job.fit.unfitted.empty()) return;
  take_trust_in_held(earlier, job);
  // A new fit converts anew, since the jobs that continue it will.
  job.fit.tunes_as_before = job.kind != JobKind::fit && was_tuned_before(earlier);
  job.fit.notes.push_back(fmt::format("{}: it takes that fit's {} in place of the job's own{}",
                                      earlier.key(), fmt::join(job.fit.unfitted, " and "),
                                      quoted_verdict(earlier)));
}

}  // namespace adhex::setup
