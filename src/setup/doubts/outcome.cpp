#include "setup/doubts/outcome.hpp"

#include <cmath>

#include "formats/job/accepted.hpp"

namespace adhex::setup {
namespace {

/// The share of the recorded times' weight that may lie in cells that never activate. A fit is
/// allowed more, since scar that it finds may block.
constexpr double most_unreached = 0.02;
constexpr double most_unreached_in_fit = 0.25;

/// A few forward steps that end while a stimulus is still on.
bool is_trial_run(const Job& job, const model::Beat& beat) {
  const model::Problem& problem = job.problem;
  const auto is_on = [&](const model::Stimulus& stimulus) {
    return stimulus.first_step < problem.steps && stimulus.end_step >= problem.steps;
  };
  return job.kind == JobKind::forward && problem.dt * problem.steps <= 1 &&
         std::ranges::any_of(beat.stimuli, is_on);
}

/// Whether the run ends before a front has had time to leave a stimulus.
bool ends_early(const model::Problem& problem, const model::Beat& beat) {
  constexpr double time_to_leave = 5;  // ms
  const auto is_recent = [&](const model::Stimulus& stimulus) {
    return stimulus.first_step < problem.steps &&
           problem.dt * (problem.steps - stimulus.end_step) < time_to_leave;
  };
  return std::ranges::any_of(beat.stimuli, is_recent);
}

std::optional<Doubt> doubt_capture(const Job& job, const BeatOutcome& outcome, std::size_t number) {
  std::uint64_t cells = 0;
  for (const model::BlockInfo& block : job.problem.blocks) cells += block.cells;
  const std::uint64_t activated = cells - outcome.unactivated;
  const model::Beat& beat = job.problem.beats[number];
  // Traces mean something below the threshold too, unless the recorded ones are quite others.
  const bool only_traces = beat.traced() && beat.of_times() == model::Observation::none &&
                           outcome.trace_rms.value_or(0) < 0.9;
  // A stimulus may well meet refractory tissue there, and there need be none.
  if (beat.states && !beat.states->initial.empty()) return std::nullopt;
  // A run that ends early is sound if most paced cells have fired, or if another goes on from its
  // state.
  const std::uint64_t paced = job.provenance.appraisal.paced_cells[number];
  const bool hands_over = beat.states && !beat.states->written.empty();
  if (ends_early(job.problem, beat) && (hands_over || 2 * activated > paced)) return std::nullopt;
  if (only_traces || is_trial_run(job, beat) || outcome.late > 0 ||
      activated > outcome.unactivated || 2 * activated > 3 * paced) {
    return std::nullopt;
  }
  return Doubt{"no-capture",
               fmt::format("the stimuli of beat {} did not capture: they cover {} cells, and only "
                           "{} of {} activated",
                           number, paced, activated, cells),
               "Make them stronger, longer or wider, and check that they start within the run"};
}

/// A fit slows the tissue until every beat captures. That mends a guess that is too high, and hides
/// a stimulus that is too weak.
std::optional<Doubt> doubt_capture_at_guess(const Job& job, BeatOutcome outcome,
                                            std::size_t number) {
  if (!outcome.at_guess) return std::nullopt;
  outcome.late = outcome.at_guess->late;
  outcome.unactivated = outcome.at_guess->unactivated;
  std::optional<Doubt> doubt = doubt_capture(job, outcome, number);
  if (!doubt) return std::nullopt;
  return Doubt{doubt->name,
               fmt::format("with the first guess {}. The fit changed the tissue until they did, "
                           "and its residuals do not look like noise",
                           doubt->finding),
               "Make them stronger, longer or wider, or start from slower tissue"};
}

/// Fronts that still travel at the end are sound, unless the cells ahead pull a fitted offset.
std::optional<Doubt> doubt_reach(const Job& job, const BeatOutcome& outcome, std::size_t number) {
  const bool travelling = outcome.late > 0;
  const model::Beat& beat = job.problem.beats[number];
  const bool recorded = beat.of_times() == model::Observation::map ||
                        beat.of_times() == model::Observation::electrodes;
  const double most = job.kind == JobKind::fit ? most_unreached_in_fit : most_unreached;
  if (!recorded || outcome.unreached <= most || (travelling && !beat.fit_offset)) return {};
  return Doubt{"unreached-tissue",
               fmt::format("in beat {} no front reached {:.3g}% of the recorded times, which count "
                           "as activated at the run's end",
                           number, 100 * outcome.unreached),
               travelling ? "A front was still travelling, so lengthen the run"
                          : "The front was blocked, so check the scar and the spacing, or write "
                            "NaN for those times"};
}

/// A relative residual of 1 is that of traces that are all 0.
std::optional<Doubt> doubt_silence(const BeatOutcome& outcome, std::size_t number) {
  if (std::abs(outcome.trace_rms.value_or(0) - 1) > 1e-6) return std::nullopt;
  return Doubt{"unreached-tissue",
               fmt::format("in beat {} the simulated traces account for less than a millionth of "
                           "the recorded ones",
                           number),
               "Check that a wave reaches the receivers within the run, the recording's gain, and "
               "that it has NaN where nothing was recorded"};
}

/// A residual this large is no tissue's fault: the simulation is a hundred times the recording.
std::optional<Doubt> doubt_signals_size(const BeatOutcome& outcome, std::size_t number) {
  constexpr double wild_residual = 100;
  if (!(outcome.signal_rms.value_or(0) > wild_residual)) return std::nullopt;
  return Doubt{"units",
               fmt::format("in beat {} the simulated signals are {:.3g} times the recorded ones, "
                           "which look like volts",
                           number, *outcome.signal_rms),
               R"(Give the recording's unit, or signal_gain = "fit")"};
}

/// A fit can learn nothing from those. Any other job's loss is defined for them, so it gets a note.
std::optional<Doubt> doubt_repolarisation(const BeatOutcome& outcome, std::size_t number,
                                          double most) {
  if (!outcome.repolarisation || outcome.repolarisation->unreached <= most) return std::nullopt;
  return Doubt{
      "unreached-tissue",
      fmt::format("in beat {}, {:.3g}% of the recorded points did not repolarise, and count "
                  "as doing so at the run's end",
                  number, 100 * outcome.repolarisation->unreached),
      "Lengthen the run, or write NaN for those that no front reaches"};
}

std::optional<Doubt> doubt_beat(const Job& job, const BeatOutcome& outcome, std::size_t number) {
  if (number < job.provenance.appraisal.paced_cells.size()) {
    if (auto doubt = doubt_capture(job, outcome, number)) return doubt;
    if (auto doubt = doubt_capture_at_guess(job, outcome, number)) return doubt;
    if (auto doubt = doubt_reach(job, outcome, number)) return doubt;
  }
  if (job.kind == JobKind::fit) {
    if (auto doubt = doubt_repolarisation(outcome, number, most_unreached_in_fit)) return doubt;
  }
  if (auto doubt = doubt_signals_size(outcome, number)) return doubt;
  return doubt_silence(outcome, number);
}

void note_negative_gains(Result& result) {
  const std::vector<model::Beat>& beats = result.job.problem.beats;
  for (std::size_t beat = 0; beat < std::min(beats.size(), result.outcome.beats.size()); ++beat) {
    const std::optional<model::Term>& signals = beats[beat].signals;
    if (!signals || !signals->fit_gain || result.outcome.beats[beat].signal_gain >= 0) continue;
    result.notes.push_back(fmt::format(
        "beat {} has a negative signal_gain, so its simulated leads are upside down; check the "
        "electrodes' order and the pacing sites",
        beat));
  }
}

}  // namespace

void examine_outcome(Result& result, bool even_if_doubted) {
  const Job& job = result.job;
  note_negative_gains(result);
  Accepted accepted = accepted_by_environment();
  accepted.insert(accepted.end(), job.accepted.begin(), job.accepted.end());
  if (result.preview || job.kind == JobKind::verify || accepts(accepted, "all")) return;
  if (job.provenance.release.empty()) return;  // It was stored before jobs could accept a doubt.
  const std::size_t beats = std::min(job.problem.beats.size(), result.outcome.beats.size());
  for (std::size_t beat = 0; beat < beats; ++beat) {
    const auto doubt = doubt_beat(job, result.outcome.beats[beat], beat);
    const auto late = doubt_repolarisation(result.outcome.beats[beat], beat, most_unreached);
    if (late && job.kind != JobKind::fit) result.notes.push_back(late->finding);
    try {
      if (doubt) result.notes.push_back(raise_doubt(accepted, *doubt));
    } catch (const Failure& failure) {
      if (!even_if_doubted) throw Doubted(failure);
      result.notes.push_back(fmt::format("this result is in doubt: {}", failure.what()));
    }
  }
}

}  // namespace adhex::setup
