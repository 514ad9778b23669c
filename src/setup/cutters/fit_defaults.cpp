#include "setup/cutters/fit_defaults.hpp"

#include "formats/limits.hpp"

#include <algorithm>
#include <cmath>

#include "fit/recovery_searches.hpp"
#include "model/band/bound.hpp"
#include "model/numbers/math.hpp"

namespace adhex::setup {
namespace {

/// Fewer times can't fix a clock and the tissue as well.
constexpr std::uint64_t times_for_a_clock = 4;

/// Of the distance between electrodes. With less, spikes at the electrodes take a scar's contrast.
constexpr double blur_share = 0.33;

/// From the beat whose points lie closest. Points in neighbouring cells need none.
double blur(const std::list<BeatCutter>& beats, const Grid& grid) {
  double apart = INFINITY;
  for (const BeatCutter& beat : beats) {
    if (beat.times().count > 1) apart = std::min(apart, beat.points_apart());
    if (const auto& late = beat.repolarisation(); late && late->times().fitted().count > 1)
      apart = std::min(apart, late->times().apart());
  }
  double finest = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) finest = std::min(finest, grid.spacing[axis]);
  }
  return std::isfinite(apart) && apart > 1.5 * finest ? blur_share * apart : 0;
}

/// In a volume, a spot costs the regulariser its area, and shifts a point's time by its width. So
/// noise makes spots up to a size that goes with each point's share of the volume, however close
/// the points lie on a surface.
double blur_in_volume(const std::list<BeatCutter>& beats, const model::Problem& problem) {
  constexpr double fewest_cells_for_a_point = 27;
  std::uint64_t points = 0;
  for (const BeatCutter& beat : beats) points = std::max(points, beat.times().count);
  if (points == 0 || std::ranges::min(problem.grid.shape) == 1) return 0;
  const double cells = static_cast<double>(tissue_cells(problem)) / static_cast<double>(points);
  if (cells < fewest_cells_for_a_point) return 0;
  const Point& spacing = problem.grid.spacing;
  return blur_share * model::exp(model::log(cells * spacing[0] * spacing[1] * spacing[2]) / 3);
}

/// In the mean over the beats that have recorded times, or 0 if none has.
double cells_per_time(const std::list<BeatCutter>& beats, const model::Problem& problem) {
  std::uint64_t cells = 0;
  std::uint64_t times = 0;
  for (const BeatCutter& beat : beats) {
    if (beat.recorded_times() == 0) continue;
    times += beat.recorded_times();
    for (const model::BlockInfo& block : problem.blocks) cells += block.cells;
  }
  return times == 0 ? 0 : static_cast<double>(cells) / static_cast<double>(times);
}

void settle_fixed_weights(const std::list<BeatCutter>& beats, Job& job, Notes& notes) {
  const double sparsity = cells_per_time(beats, job.problem);
  if (!fit::strengthen_defaults(job.fit, sparsity)) return;
  for (const fit::Unknown& unknown : job.fit.unknowns) {
    notes.push_back(fmt::format(
        "with a recorded time for every {:.1f} cells, the regulariser's weight on {} is {:.3g}",
        sparsity, unknown.name, regulariser_weight(job.fit, unknown)));
  }
}

void settle_clocks(const JobFile& file, const std::list<BeatCutter>& beats, Job& job) {
  std::size_t number = 0;
  for (const BeatCutter& beat : beats) {
    // With repolarisation times alone, a clock could not be told from longer durations.
    if (!file.beats[number].offset_given && beat.times().count >= times_for_a_clock) {
      job.problem.beats[number].fit_offset = true;
    }
    model::Beat& own = job.problem.beats[number];
    if (own.has_recorded_signals() && !file.beats[number].signal_offset_given &&
        own.signals.value().offset_rule == model::Term::Offset::given)
      own.signals.value().offset_rule = model::Term::Offset::doubted;
    if (own.has_recorded_signals() && !file.beats[number].signal_filter_given &&
        !own.signals.value().open_filter.any())
      own.signals.value().open_filter = {true, true, true, true};
    ++number;
  }
}

bool has_recorded_waveforms(const model::Beat& beat) {
  return beat.has_recorded_signals() || beat.of_traces() == model::Observation::traces;
}

/// Regions have no regulariser, which could make one field cheaper than another.
std::optional<fit::RecoveryPlan> plan_recovery(const Job& job) {
  const auto any_beat = [&](auto is) { return std::ranges::any_of(job.problem.beats, is); };
  const fit::Settings& settings = job.fit;
  const auto recovering = std::ranges::count_if(settings.unknowns, fit::sets_recovery);
  if (recovering == 0 || !any_beat(&model::Beat::has_recorded_repolarisation)) return std::nullopt;
  const auto has_times = [](const model::Beat& beat) {
    return beat.of_times() != model::Observation::none;
  };
  const bool descends_again = settings.regions == 0 && settings.iterations > 0;
  fit::RecoveryPlan plan{.has_waveforms = any_beat(has_recorded_waveforms)};
  plan.conducts_apart = descends_again && recovering < std::ssize(settings.unknowns) &&
                        (plan.has_waveforms || any_beat(has_times));
  plan.scans_level =
      !any_beat(&model::Beat::fixes_durations) && any_beat(&model::Beat::has_recorded_signals);
  return descends_again || plan.scans_level ? std::optional(plan) : std::nullopt;
}

/// Each is at least twice what some beat has anyway. A very short fit has no iterations to spare.
Values smoothings_of(const Job& job) {
  if (!job.problem.signals || job.fit.iterations < fit::fewest_iterations) return {};
  double least = INFINITY;
  for (const model::Beat& beat : job.problem.beats)
    least = std::min(least, beat.signals.value().smoothing.value_or(INFINITY));
  least = std::max(least, job.problem.dt * job.problem.signals->recorded_stride());
  Values stages{32, 8};
  std::erase_if(stages, [&](double smoothing) { return smoothing < 2 * least; });
  return stages;
}

/// For a search with the job's limit of iterations.
void plan_search(const JobFile& file, bool is_near_signals, Job& job) {
  fit::Settings& settings = job.fit;
  settings.smoothings = is_near_signals ? Values() : smoothings_of(job);
  settings.recovery = plan_recovery(job);
  // To smoothed signals, a lone site's late start looks like slow tissue, and would make up for a
  // wrong guess. Where a beat has several sites, it is the fields that would make up for the
  // starts.
  settings.fields_first =
      settings.staged && settings.timed_beats == 0 && !settings.smoothings.empty() &&
      std::ranges::all_of(file.beats, [](const BeatSpec& beat) { return beat.stimuli.size() < 2; });
}

void plan_searches(const JobFile& file, Job& job) {
  fit::Settings& settings = job.fit;
  if (std::optional<fit::Continuation>& first = settings.continuation) {
    plan_search(file, file.fit.is_near_signals || file.fit.goes_on_sharply, job);
    first->iterations = settings.iterations;
    first->smoothings = settings.smoothings;
    first->fields_first = settings.fields_first;
    first->recovery = settings.recovery;
    settings.iterations =
        std::min(settings.iterations + first->earlier.iterations, limits::iterations);
  }
  plan_search(file, file.fit.is_near_signals, job);
}

}  // namespace

// A loose clock makes up for any change that all durations share. So the level of a field that
// acts only on them would stay at the guess, with nothing in the residuals to show it.
void require_level_of_durations(const JobFile& file, const Job& job) {
  const auto& beats = job.problem.beats;
  const auto loose = std::ranges::find_if(beats, &model::Beat::has_loose_clock);
  if (loose == beats.end() || std::ranges::any_of(beats, &model::Beat::fixes_durations) ||
      std::ranges::any_of(beats, has_recorded_waveforms)) {
    return;
  }
  for (const fit::Unknown& unknown : job.fit.unknowns) {
    if (!fit::sets_recovery(unknown)) continue;
    bad_input(
        R"({}.offset is "fit", but repolarisation times alone can't tell a later clock from )"
        "longer durations, so nothing would fix the level of {}. Give the offset as a number, "
        "which is the recording's time at the run's start, or add activation times or durations",
        file.beats[loose - beats.begin()].key, unknown.name);
  }
}

void settle_fit(const JobFile& file, const std::list<BeatCutter>& beats, Job& job, Notes& notes) {
  fit::Settings& settings = job.fit;
  settings.grain = blur(beats, job.problem.grid);
  settle_clocks(file, beats, job);
  settings.staged = !file.fit.quadratic || settings.weight.has_value();
  if (settings.staged) {
    settings.timed_beats = static_cast<int>(std::ranges::count_if(
        beats, [](const BeatCutter& beat) { return beat.times().count > 0; }));
  }
  plan_searches(file, job);
  if (!settings.staged) return settle_fixed_weights(beats, job, notes);
  const bool traced = std::ranges::any_of(job.problem.beats, [](const model::Beat& beat) {
    return beat.of_traces() == model::Observation::traces || beat.has_recorded_signals() ||
           beat.has_recorded_repolarisation();
  });
  // A given weight changes nothing else, unless it is 0: then there is no regulariser at all.
  settings.automatic = (settings.timed_beats > 0 || traced) && !file.fit.quadratic &&
                       settings.weight != 0 && settings.regions == 0;
  settings.weighs_traces = settings.automatic && traced;
  if (settings.automatic)
    settings.blur = std::max(settings.grain, blur_in_volume(beats, job.problem));
}

}  // namespace adhex::setup
