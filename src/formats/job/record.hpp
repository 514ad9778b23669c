// A settled job as a job file: the user's keys, with all that they left open written in, and with
// the folder and the hash of every array. Running it gives the same job, or a refusal that names
// the array that has changed.
#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <string>

#include "formats/arrays/options.hpp"
#include "formats/job/prepared.hpp"

namespace adhex::formats {

class Entry;

/// Of its values, in the order in which NumPy saves them. So a view has the hash of its saved copy,
/// and not that of the array which it flips.
Hash hash_in_memory(const ArrayView& view);
/// As `inputs.hashes` has it.
Hash hash_of(const Arrays& arrays, const std::string& name);

/// What `inputs.recordings` knows a recording by.
struct RecordingMark {
  std::string values;  ///< A hash of those and their places, whatever their file, type or order.
  std::string unit;    ///< The factor that converts them, or else the unit's name.
  std::string shift;   ///< See shift_by().
};
/// How a description moves the values and their places.
std::string shift_by(const Options& description);
RecordingMark mark_of_recording(const Arrays& arrays, const std::string& name);

/// Each under its key within the beat. The first is the one that tells the beat best.
std::vector<FieldSpec> recordings_of(const Entry& beat);

/// The table [inputs].
void read_inputs(const Entry& entry, JobFile& job);

/// Whether `name` is in memory, or its file exists, or must exist since `inputs.hashes` lists it.
bool has_array(const Arrays& arrays, const std::string& name);

/// Fills Prepared::hashes and the job's Provenance. An array that no longer has the hash which
/// `file` states is bad input.
void record(const JobFile& file, Prepared& prepared);

/// Gives the job this release and the present date.
void stamp(Job& job);

/// Null for a job that has no record.
nlohmann::json recorded_keys(const Job& job);

/// The fields that a fit took from an earlier one and does not fit. Its result holds them too.
std::vector<std::string> continued_fields(const Job& job);

/// "2027-01-05T11:02:00Z", or nothing for a date that is not known.
std::optional<std::string> date_text(std::int64_t date);

}  // namespace adhex::formats
