#include "protocol/upgrade.hpp"

#include <algorithm>
#include <cmath>

#include "model/registry.hpp"

namespace adhex {
namespace {

/// A built-in model's versions are whole numbers.
bool is_before(const std::string& version, const std::string& other) {
  return std::pair(version.size(), version) < std::pair(other.size(), other);
}

bool is_whole(double cells) { return std::abs(cells - std::nearbyint(cells)) < 1e-9; }

/// Whether a source drives the cells that it covers in full, and no others. Along each axis it then
/// covers all cells, or is centred on one and no wider than that.
bool lies_on_cells(const model::Stimulus& source, const Grid& grid) {
  using Shape = model::Stimulus::Shape;
  const bool sphere = source.shape == Shape::sphere;
  return source.shape == Shape::region || std::ranges::all_of(Index{0, 1, 2}, [&](int axis) {
           const auto in_cells = [&](double box_side, double sign) {
             const double side = sphere ? source.center[axis] + sign * source.radius : box_side;
             return (side - grid.origin[axis]) / grid.spacing[axis];
           };
           const double lo = in_cells(source.lo[axis], -1);
           const double hi = in_cells(source.hi[axis], 1);
           const bool covers_all = lo <= 0 && hi >= grid.shape[axis] - 1;
           if (covers_all && !sphere) return true;
           return is_whole((lo + hi) / 2) && (hi - lo <= 1 || grid.thin(axis));
         });
}

bool lies_on_cell(const model::Receiver& receiver) {
  return std::ranges::all_of(receiver.fraction, is_whole);
}

/// Before version 3, a source drove the cells that it covered, and a receiver read between cells
/// linearly. Recordings that were made or scaled for those would now be compared with other traces.
void check_acoustic(const model::Problem& problem) {
  if (problem.model != "acoustic" || !is_before(problem.model_version, "3")) return;
  const auto on_cells = [&](const auto& source) { return lies_on_cells(source, problem.grid); };
  for (const model::Beat& beat : problem.beats) {
    const bool sources = std::ranges::all_of(beat.stimuli, on_cells);
    if (sources && std::ranges::all_of(beat.receivers, lies_on_cell)) continue;
    refuse(
        "it was stored for version {} of acoustic, and this release gives other traces for {}; "
        "make any synthetic recordings again, and submit the job's file again",
        problem.model_version,
        sources ? "a receiver between cells" : "a source that is wider than a cell, or off it");
  }
}

/// Before numerics 7, a simulation was thinned to the recording's rate first, and filtered then.
/// Its spikes aliased, and a fit bent the fields to make up for that.
void check_thinning(const Job& job) {
  const model::Problem& problem = job.problem;
  if (job.numerics >= 7 || !problem.signals || problem.signals->stride * problem.dt <= 1 + 1e-9)
    return;
  for (const model::Beat& beat : problem.beats) {
    if (!beat.has_recorded_signals()) continue;
    const model::Term& term = beat.signals.value();
    if (term.filter.low_pass > 0 || (term.open_filter.low_pass && !term.open_filter.in_doubt)) {
      refuse(
          "it was stored by a release that thinned the signals before their low-pass, which can "
          "bend the fields; submit the job's file again");
    }
  }
}

}  // namespace

bool is_outdated(const Job& job) {
  if (job.numerics != numerics_version) return job.numerics < numerics_version;
  return model::is_built_in(job.problem.model) &&
         is_before(job.problem.model_version, equation_of(job.problem).info().version);
}

jobs::Layout layout_of(const Job& job) {
  const model::Problem& problem = job.problem;
  return {problem.block_counts, problem.round_steps, problem.sleeps, problem.dt,
          problem.kept_awake};
}

Job upgraded(Job job) {
  if (!is_outdated(job)) return job;
  model::Problem& problem = job.problem;
  if (!model::is_built_in(problem.model)) {
    refuse(
        "it was stored for a build of the plug-in {} that this release can't load, and nothing "
        "shows that another build is the same model; build it again, and submit the job's file "
        "again",
        problem.model);
  }
  check_acoustic(problem);
  check_thinning(job);
  job.notes.push_back(fmt::format(
      "An earlier release stored this job, with numerics {} and version {} of {}. Its last bits "
      "may differ from that release's.",
      job.numerics, problem.model_version, problem.model));
  if (!problem.upgraded) problem.settled_numerics = job.numerics;
  job.numerics = numerics_version;
  problem.model_version = equation_of(problem).info().version;
  problem.upgraded = true;
  return job;
}

}  // namespace adhex
