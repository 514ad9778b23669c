// The scalars that a driver needs, beside the saved pieces, to go on with a job.
#pragma once

#include <set>
#include <vector>

#include "fit/error_bars.hpp"
#include "fit/starts.hpp"
#include "fit/unreached.hpp"
#include "model/band/arrivals.hpp"
#include "model/band/width.hpp"
#include "model/observables/sums.hpp"
#include "model/problem.hpp"
#include "protocol/outcome.hpp"
#include "saves/signal_trial.hpp"
#include "schedule/segments.hpp"

namespace adhex::saves {

/// A finished beat.
struct BeatState {
  BeatOutcome outcome;
  double weight = 0;
  double held_out_weight = 0;
  double unreached_weight = 0;
  std::optional<double> misfit_as_before;  ///< As in fit::Evaluated.
  double trace_weight = 0;                 ///< The sum of the recorded traces' squares.
  model::Passage passage;                  ///< Of a beat that slept, if its gradient is handed out.
  std::vector<fit::Front> sites;           ///< In a fit's search. See fit/site_fronts.hpp.
  double signal_weight = 0;                ///< As trace_weight, after smoothing.
  double repolarisation_weight = 0;        ///< As `weight`.
  Values terms;  ///< Unused. It keeps the places of the fields that are stored after it.
  fit::UnreachedPart of_unreached;
  fit::OffsetGap offset_gap;
  ADHEX_FIELDS(outcome, weight, held_out_weight, unreached_weight, misfit_as_before, trace_weight,
               passage, sites, signal_weight, repolarisation_weight, terms, of_unreached,
               offset_gap)
  std::uint32_t unwritten_fields() const {
    if (of_unreached.misfit != 0 || offset_gap != fit::OffsetGap()) return 0;
    if (!terms.empty()) return 2;
    if (repolarisation_weight != 0) return 3;
    return signal_weight != 0 ? 4 : sites.empty() ? 6 : 5;
  }
};

/// For this offset, from the sums of any Measure.
fit::OffsetGap offset_gap(const model::Beat& beat, const model::BeatSums& sums, double offset);

/// From the sums of a Measure with this alignment.
BeatState beat_state(const model::Beat& beat, const model::BeatSums& sums,
                     const model::Alignment& alignment);

/// Of the evaluation that is under way.
struct EvaluationState {
  /// Whether `receipt` has the parameters' fill, which every epoch repeats.
  bool prepared = false;
  std::vector<BeatState> beats;
  sweep::Receipt receipt;
  int batch_beats = 1;  ///< How many run side by side, after `beats`.
  std::set<int> dense;  ///< The beats that run with every tile awake, though the problem sleeps.
  std::uint32_t dense_reruns = 0;  ///< They count for the job once the evaluation has ended.
  ADHEX_FIELDS(prepared, beats, receipt, batch_beats, dense, dense_reruns)
};

using SiteNumber = std::pair<int, int>;  ///< A beat, and one of its stimuli.

/// Given stimuli that run with another amplitude for now. See driver/program_weak_sites.cpp.
struct SiteTrial {
  std::vector<SiteNumber> sites;
  double gain = 1;
  /// Those of the JobState, which are put by during a second search.
  std::vector<std::vector<std::uint64_t>> set_aside;
  std::vector<fit::OffsetGap> offset_gaps;
  ADHEX_FIELDS(sites, gain, set_aside, offset_gaps)
};

/// A fit whose search has ended, while it finds its trust and its error bars.
struct Ending {
  std::vector<fit::Iteration> history;
  std::string verdict;
  std::vector<BeatState> beats;
  bool unused = false;       ///< Holds its place in saves.
  bool ended_early = false;  ///< See fit::ended_early().
  double radius = 0;         ///< As in a fit::Extent.
  int probes = 0;            ///< Finished ones.
  bool has_trust = false;
  std::vector<fit::Texture> textures;  ///< For each unknown.
  int members = 0;                     ///< Finished ones.
  std::optional<double> loss;          ///< Of the fitted fields, if it is not the last iteration's.
  /// Once only the frames are left to write: the names of all other outputs.
  std::vector<std::string> outputs;
  std::optional<SiteTrial> site_trial;  ///< While that is under way.
  bool has_weak_site = false;           ///< If so, nothing has any trust.
  bool has_rival = false;               ///< Whether stronger stimuli fit about as well, or better.
  bool has_examined_sites = false;      ///< Whether it is decided which need a trial.
  bool shows_level = false;             ///< As in a fit::Course.
  bool was_held_back = false;           ///< As its fit::Optimiser said.
  ADHEX_FIELDS(history, verdict, beats, unused, ended_early, radius, probes, has_trust, textures,
               members, loss, outputs, site_trial, has_weak_site, has_rival, has_examined_sites,
               shows_level, was_held_back)
};

/// A fit that searches from several starts, until it has an Ending. See fit/starts.hpp.
struct Contest {
  std::vector<fit::Tried> tried;  ///< Empty during a SignalTrial.
  Ending best;                    ///< Of those. Its registers have their fit::tried_name().
  std::vector<std::vector<std::uint64_t>> set_aside;  ///< Of the same, as in a JobState.
  ADHEX_FIELDS(tried, best, set_aside)
};

/// What `verify` has found in the runs that it has finished.
struct Verification {
  enum class Next : std::uint8_t { dense_run, run, tangent, transpose, differences };
  Next next = Next::dense_run;
  std::vector<Check> checks;
  std::vector<BeatState> beats;  ///< Of the job's own run.
  Values slopes;                 ///< Each variable's gradient times its direction.
  double slope = 0;              ///< Their exact sum.
  Values shifted_misfits;        ///< Of the Taylor test's runs, in their order.
  model::BandWidth width;        ///< Of the job's own run.
  ADHEX_FIELDS(next, checks, beats, slopes, slope, shifted_misfits, width)
};

/// One of a beat's several stimuli, which failed or nearly so in an evaluation of a fit.
struct LostSite {
  int beat = 0;
  int stimulus = 0;
  int iterations = 0;  ///< Those that had been accepted by then.
  ADHEX_FIELDS(beat, stimulus, iterations)
};

struct JobState {
  int evaluations = 0;     ///< Finished ones.
  sweep::Receipt receipt;  ///< Theirs.
  Bytes optimiser;
  EvaluationState evaluation;
  Effort earlier_effort;  ///< Of the epochs before the one that saved this.
  /// For each beat, the points that a fit's last accepted iteration set aside.
  std::vector<std::vector<std::uint64_t>> set_aside;
  std::optional<schedule::Segments> segments;  ///< Of the beat that was saved.
  int depth = 0;  ///< How many checkpoints its saves were planned to hold.
  std::uint32_t dense_reruns = 0;
  bool has_large_checkpoints = false;  ///< They have outgrown a plan that counted on the band.
  Standing standing;  ///< Of the epoch that saved this. A leader that is lost takes its own along.
  std::optional<Ending> ending;   ///< With one, `optimiser` is that of a member of the ensemble.
  std::vector<Capture> at_guess;  ///< Of each beat of a fit.
  /// The job's gradient was too small for its beats to sleep, and is being computed again.
  bool repeats_densely = false;
  std::optional<Contest> contest;  ///< From the end of its first search.
  std::optional<Verification> verification;
  int coarse_evaluations = 0;         ///< Finished ones, in all of a fit's searches.
  std::optional<LostSite> lost_site;  ///< The last in the search that is under way.
  /// The job's gradient was too small for the band's far edges, and is being computed again.
  bool repeats_wider = false;
  std::vector<fit::OffsetGap> offset_gaps;  ///< By beat, of the same iteration as `set_aside`.
  std::optional<SignalTrial> signal_trial;  ///< Until it has ended, `contest` has its best search.
  std::uint32_t other_reruns = 0;           ///< As in the Outcome.
  ADHEX_FIELDS(evaluations, receipt, optimiser, evaluation, earlier_effort, set_aside, segments,
               depth, dense_reruns, has_large_checkpoints, standing, ending, at_guess,
               repeats_densely, contest, verification, coarse_evaluations, lost_site, repeats_wider,
               offset_gaps, signal_trial, other_reruns)
};

/// Of all its recordings, as in fit/set_aside.hpp.
std::vector<std::uint64_t> points_set_aside(const BeatState& beat);

Bytes encode_state(const JobState& state);
/// The state of a job that has not begun, if `bytes` is empty.
JobState decode_state(const Bytes& bytes);

}  // namespace adhex::saves
