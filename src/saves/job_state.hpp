// The scalars that a driver needs, beside the saved pieces, to go on with a job.
#pragma once

#include <set>
#include <vector>

#include "model/band/width.hpp"
#include "protocol/checkpoint_planner.hpp"
#include "protocol/outcome.hpp"
#include "saves/fit_state.hpp"
#include "schedule/segments.hpp"

namespace adhex::saves {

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

/// What a search's last accepted iteration left out of each beat's misfit.
struct LeftOut {
  std::vector<std::vector<std::uint64_t>> set_aside;
  std::vector<fit::OffsetGap> offset_gaps;
  ADHEX_FIELDS(set_aside, offset_gaps)
};

struct JobState {
  int evaluations = 0;     ///< Finished ones.
  sweep::Receipt receipt;  ///< Theirs.
  EvaluationState evaluation;
  Effort earlier_effort;                       ///< Of the epochs before the one that saved this.
  std::optional<schedule::Segments> segments;  ///< Of the beat that was saved.
  int depth = 0;              ///< How many checkpoints its saves were planned to hold.
  bool runs_densely = false;  ///< A dense beat has outgrown a plan that counted on the band.
  Standing standing;  ///< Of the epoch that saved this. A leader that is lost takes its own along.
  LeftOut left_out;
  FitState fit;
  std::optional<Verification> verification;
  std::uint32_t dense_reruns = 0;
  /// The job's gradient was too small for its beats to sleep, and is being computed again.
  bool repeats_densely = false;
  /// Up to release 0.6.0, it could be computed again in a wider band.
  bool repeats_wider = false;
  std::uint32_t other_reruns = 0;          ///< As in the Outcome.
  std::vector<model::Estimate> estimates;  ///< Likewise.
  BandSeen band;
  ADHEX_FIELDS(evaluations, receipt, evaluation, earlier_effort, segments, depth, runs_densely,
               standing, left_out, fit, verification, dense_reruns, repeats_densely, repeats_wider,
               other_reruns, estimates, band)
};

Bytes encode_state(const JobState& state);
/// The state of a job that has not begun, if `bytes` is empty. That of an earlier release is
/// migrated.
JobState decode_state(const Bytes& bytes);

}  // namespace adhex::saves
