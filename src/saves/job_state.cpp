#include "saves/job_state.hpp"

#include <cmath>

#include "base/codec.hpp"
#include "model/loss.hpp"

namespace adhex::saves {
namespace {

/// Of the times alone, or of the traces alone.
BeatState part_of_loss(model::Observation observation, std::span<const ExactSum> sums) {
  BeatState state{.weight = sums[model::sum_weight].value(),
                  .held_out_weight = sums[model::sum_held_out_weight].value(),
                  .unreached_weight = sums[model::sum_unreached_weight].value()};
  BeatOutcome& outcome = state.outcome;
  if (observation == model::Observation::cotangent) {
    outcome.misfit = sums[model::sum_residual].value();
  } else if (state.weight > 0) {
    outcome.misfit = sums[model::sum_square].value() / state.weight / 2;
    outcome.unreached = state.unreached_weight / state.weight;
    outcome.rms = std::sqrt(2 * outcome.misfit);
  }
  if (state.held_out_weight > 0) {
    outcome.held_out_rms =
        std::sqrt(sums[model::sum_held_out_square].value() / state.held_out_weight);
  }
  return state;
}

}  // namespace

BeatState beat_state(const model::Beat& beat, std::span<const ExactSum> sums, double offset) {
  const BeatState times = part_of_loss(beat.of_times(), sums);
  const BeatState traces = part_of_loss(beat.of_traces(), sums.subspan(model::loss_sums));
  BeatState state = beat.timed() ? times : traces;
  state.trace_weight = traces.weight;
  BeatOutcome& outcome = state.outcome;
  outcome.misfit = times.outcome.misfit + beat.trace_weight * traces.outcome.misfit;
  outcome.offset = beat.clock + offset;
  outcome.unactivated = static_cast<std::uint64_t>(sums[2 * model::loss_sums].value());
  outcome.late = static_cast<std::uint64_t>(sums[2 * model::loss_sums + 1].value());
  if (beat.of_traces() == model::Observation::traces) outcome.trace_rms = traces.outcome.rms;
  outcome.held_out_trace_rms = traces.outcome.held_out_rms;
  return state;
}

Bytes encode_state(const JobState& state) { return encode(state); }

JobState decode_state(const Bytes& bytes) {
  JobState state = bytes.empty() ? JobState{} : decode<JobState>(bytes);
  if (state.ending) fit::forget_earlier_sources(state.ending->history);  // 0.2.0 saved them.
  return state;
}

}  // namespace adhex::saves
