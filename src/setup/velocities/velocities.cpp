#include "setup/velocities/velocities.hpp"

#include <algorithm>

#include "base/numerics.hpp"
#include "formats/job/record.hpp"
#include "setup/doubts/tissue.hpp"
#include "setup/velocities/tuner.hpp"

namespace adhex::setup {
namespace {

bool is_in_metres(const JobFile& file, const std::string& name) {
  return first_guess(file, file.parameters.at(name)).is_velocity ||
         file.fit.velocity_bounds.contains(name);
}

/// A velocity that is given and not fitted changes too, if its front feels the fitted conductivity.
/// One that was fitted earlier is handed on, since a job on another spacing needs it.
SpeedTables tables_of_fit(const JobFile& file, const Tuner& tuner) {
  SpeedTables tables;
  for (const int way : {0, 1}) {
    const std::string& name = conductivity_names[way];
    const SpeedTable& table = tuner.tables()[way];
    const bool follows = is_in_metres(file, name) && table.feels_both() &&
                         unknown_for(file, conductivity_names[1 - way]) != nullptr;
    const bool handed_on = is_in_metres(file, name) && holds_fitted(file, name);
    if (unknown_for(file, name) == nullptr && !follows && !handed_on) continue;
    if (way == 0 || is_in_metres(file, name) || tuner.unevenness().empty()) tables[name] = table;
  }
  return tables;
}

/// Its gradient would hold the conductivities, and two such jobs' losses the velocities.
std::string refusal_of_gradient(const JobFile& file, const model::Problem& problem,
                                const Tuner& tuner) {
  if (file.kind != JobKind::gradient) return {};
  const auto& infos = equation_of(problem).info().parameters;
  for (std::size_t i = at_chi; i < infos.size(); ++i) {
    if (std::ranges::count(file.differentiate, infos[i].name) == 0 || !tuner.depends_on(i))
      continue;
    return fmt::format(
        "the gradient by {} holds the conductivities fixed, but velocities would tune them anew "
        "for each value of it",
        infos[i].name);
  }
  return {};
}

std::string refusal_of(const JobFile& file, const model::Problem& problem, const Tuner& tuner) {
  const std::string cause =
      tuner.unsteadiness().empty()
          ? refusal_of_gradient(file, problem, tuner)
          : tuner.unsteadiness() + ", and no one conductivity gives a velocity";
  if (cause.empty()) return {};
  return fmt::format("{}; give sigma_l and sigma_t in S/m, here typically {:.4g} and {:.4g}", cause,
                     tuner.typical()[0], tuner.typical()[1]);
}

std::optional<Doubt> doubt_of(const JobFile& file, const Tuner& tuner) {
  for (const int way : {0, 1}) {
    const FieldSpec& spec = file.parameters.at(conductivity_names[way]);
    if (!spec.is_velocity || tuner.attains(way)) continue;
    return Doubt{"coarse-grid",
                 fmt::format("no conductivity makes a front as slow as {}: the fibres are oblique "
                             "to the grid, so {} alone carries it faster",
                             spec.key, conductivity_names[1 - way]),
                 "Use a finer grid, or give conductivities in S/m"};
  }
  const std::string finding = is_in_metres(file, "sigma_t") ? tuner.unevenness() : "";
  if (finding.empty()) return std::nullopt;
  return Doubt{"coarse-grid", "velocity_t can only be their mean: " + finding,
               "Give sigma_t in S/m, or use a grid that is finer, or alike in both directions"};
}

/// Beats that go on from a run in m/s are as one long run, which raises no doubt either.
void weigh_initial_states(const JobFile& file, const Tuner& tuner, Tuning& tuning) {
  const std::string finding = tuner.unrest();
  if (finding.empty()) return;
  const auto goes_on = [](const BeatSpec& beat) {
    return beat.states.initial.empty() || beat.states.follows_velocities;
  };
  if (std::ranges::all_of(file.beats, goes_on)) return tuning.notes.push_back(finding);
  tuning.doubts.push_back(
      {"rested-velocity", finding, "If that is not meant, give sigma_l and sigma_t in S/m"});
}

void tune_bounds(FitSpec& fit, const std::string& name, const std::array<double, 2>& tuned) {
  const auto unknown = std::ranges::find(fit.settings.unknowns, name, &fit::Unknown::name);
  auto& bounds = unknown == fit.settings.unknowns.end() ? fit.target_bounds[name] : unknown->bounds;
  fit.bounds_in_metres[name] = std::exchange(bounds, tuned);
}

/// As if each cell's ratio were the typical one.
FieldSpec tuned(FieldSpec spec, int way, const Tuner& tuner) {
  if (!spec.is_velocity) return spec;
  spec.tuning =
      std::make_shared<SpeedCurve>(tuner.tables()[way].at(ratio_for(way, tuner.typical())));
  if (spec.number() != nullptr) spec.value = tuner.typical()[way];
  return spec;
}

/// A fitted conductivity holds the error of its fit's step and elements. With others, one that the
/// job gives in m/s changes so that each cell keeps its velocity.
void keep_fitted_velocities(const JobFile& given, const Tuner& tuner, ArrayShelf& shelf,
                            const model::Problem& problem, int threads, JobFile& file) {
  model::Problem earlier = problem;
  earlier.dt = given.fit.earlier_step.value_or(problem.dt);
  earlier.quadrature = given.fit.earlier_quadrature;
  if (!given.fit.earlier_step ||
      (earlier.dt == problem.dt && earlier.quadrature == problem.quadrature))
    return;
  PairedTuning pair{.tables = tuner.tables()};
  for (const int way : {0, 1}) {
    const std::string& name = conductivity_names[way];
    const FieldSpec& spec = given.parameters.at(name);
    pair.fields[way] = tuned(spec, way, tuner);
    pair.keeps_velocity[way] =
        holds_fitted(given, name) && !spec.is_velocity && first_guess(given, spec).is_velocity;
  }
  if (!pair.keeps_velocity[0] && !pair.keeps_velocity[1]) return;
  const Tuner of_fit(given, shelf, earlier, threads);
  if (!of_fit.conducts()) return;
  pair.of_fit = of_fit.tables();
  for (const int way : {0, 1}) {
    if (pair.keeps_velocity[way])
      file.parameters[conductivity_names[way]].pair = std::make_shared<PairedTuning>(pair);
  }
}

}  // namespace

/// A continued fit keeps the curves, and so the bounds, of the one that it continues.
FieldSpec first_guess(const JobFile& file, const FieldSpec& spec) {
  if (spec.array() == nullptr || !file.fit.replaced.contains(*spec.array())) return spec;
  const FieldSpec guess = file.fit.replaced.at(*spec.array()).value_or(spec);
  return guess.array() == nullptr || has_array(file.arrays, *guess.array()) ? guess : spec;
}

bool holds_fitted(const JobFile& file, const std::string& name) {
  return std::ranges::count(file.fit.unfitted, name) > 0;
}

bool has_velocities(const JobFile& file) {
  const auto is_velocity = [&](const auto& entry) {
    return first_guess(file, entry.second).is_velocity;
  };
  const bool bounded = !file.fit.velocity_bounds.empty() && file.purpose != Purpose::misfit;
  return bounded || std::ranges::any_of(file.parameters, is_velocity);
}

void Tuning::judge(const Accepted& accepted) {
  if (!refusal.empty()) bad_input("{}", refusal);
  for (const Doubt& doubt : doubts) notes.push_back(raise_doubt(accepted, doubt));
}

Tuning tune_conductivities(JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                           int threads) {
  const FlushSubnormals flush;
  if (file.purpose == Purpose::misfit) file.fit.velocity_bounds.clear();
  const JobFile given = file;
  const Tuner tuner(given, shelf, problem, threads);
  if (!tuner.conducts()) {
    bad_input("no conductivity gives a velocity: these cells carry no front at a step of {} ms",
              problem.dt);
  }
  Tuning tuning{.tables = tables_of_fit(given, tuner),
                .refusal = refusal_of(given, problem, tuner)};
  PairedTuning pair{.tables = tuner.tables()};
  for (const int way : {0, 1}) {
    const std::string& name = conductivity_names[way];
    if (file.fit.velocity_bounds.contains(name)) tune_bounds(file.fit, name, tuner.bounds(way));
    const FieldSpec& spec = given.parameters.at(name);
    file.parameters[name] = tuned(spec, way, tuner);
    pair.fields[way] = tuned(first_guess(given, spec), way, tuner);
    if (const auto own = file.fit.own_guesses.find(name); own != file.fit.own_guesses.end())
      own->second = tuned(own->second, way, tuner);
  }
  for (const int way : {0, 1}) {
    const std::string& name = conductivity_names[way];
    const FieldSpec& spec = given.parameters.at(name);
    const bool varies = pair.fields[0].array() != nullptr || pair.fields[1].array() != nullptr;
    if (spec.is_velocity && varies && pair.tables[way].feels_both()) {
      file.parameters[name].pair = std::make_shared<PairedTuning>(pair);
    } else if (spec.is_velocity && spec.number() != nullptr) {
      tuning.notes.push_back(
          fmt::format("{} = {} m/s is {} = {:.4g} S/m on this grid and at this step", spec.key,
                      *spec.number(), name, tuner.typical()[way]));
    }
  }
  keep_fitted_velocities(given, tuner, shelf, problem, threads, file);
  if (const auto doubt = doubt_of(given, tuner)) tuning.doubts.push_back(*doubt);
  weigh_initial_states(given, tuner, tuning);
  return tuning;
}

SpeedTables tables_for_result(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                              int threads) {
  const FlushSubnormals flush;
  const auto is_fitted = [&](const std::string& name) {
    return unknown_for(file, name) != nullptr;
  };
  if (std::ranges::none_of(conductivity_names, is_fitted)) return {};
  const Tuner tuner(file, shelf, problem, threads);
  if (!tuner.conducts() || !tuner.unsteadiness().empty() || !tuner.unrest().empty()) return {};
  return tables_of_fit(file, tuner);
}

}  // namespace adhex::setup
