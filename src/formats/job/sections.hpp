// The larger parts of a job file. Each reads its tables into a JobFile whose kind is already set.
#pragma once

#include "formats/job/section.hpp"

namespace adhex::formats {

/// [model], [tissue] and `differentiate`.
void read_model(const Section& root, JobFile& job);
/// It needs the model and the time.
void read_signals(const Section& root, JobFile& job);
void read_beats(const Section& root, JobFile& job);
/// A beat's `signal_filter`, in a job or in a result.
void read_filter(const Entry& entry, model::Term& term);
void read_beat_signals(const Section& table, const JobFile& job, BeatSpec& beat);
/// A beat's keys for its repolarisation, its snapshots, and its initial and final states.
Names keys_of_further_outputs();
void read_further_outputs(const Section& table, JobFile& job, BeatSpec& beat);
/// It needs the model.
void read_fit(const Section& root, JobFile& job, ContinueFrom continue_from);

/// The `pulse` of one of a result's `sources`. A source without that key has a leaking one.
model::Pulse reported_pulse(const Entry& pulse);
PositionsSpec read_positions(const Entry& entry, std::size_t most);
/// The gain of a recording, and whether it is fitted. The key may be missing.
std::pair<double, bool> read_gain(const Entry& gain, JobKind kind);

/// Refuses one that is not below the threshold of activation.
void check_repolarisation_threshold(const JobFile& job);
/// Of a cardiac model. Any other has none that a job may give.
Names state_names(const JobFile& job);
/// The parameters of the job's equation that may be fields.
Names varying_parameters(const JobFile& job);
/// The same with "fibres" in place of its components, which move only together.
Names varying_fields(const JobFile& job);
/// The same with "scale" and the velocities, if it has conductivities.
Names fittable(const JobFile& job);

}  // namespace adhex::formats
