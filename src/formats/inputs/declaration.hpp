// The rule for what stands beside a recording or a table of points. What its file states in a known
// form is used, or is checked against the keys by which the job describes the input. If the file
// holds anything else, the job must give those keys, and the refusal prints them.
#pragma once

#include "formats/inputs/trace_rows.hpp"
#include "formats/inputs/use.hpp"

namespace adhex::formats {

/// With the unit, gain and frame that the two give it. Arrays of other uses pass unchanged.
/// A `spec` with no key stands for a file that was named outside a job.
Array as_declared(Array array, const FieldSpec& spec, const Use& use,
                  std::optional<double> interval, const GridSpec& grid);

/// The same rule for what all the traces' names add to the receivers', and for a header's rows.
void weigh_trace_names(Array array, const ListedReceivers& receivers, const FieldSpec& spec,
                       const JobFile& file);

/// The unit of a recording's values, as far as it is known. Empty if nothing gives one.
std::string unit_of_recording(const Array& array);

/// "uV" from "V1_uV" or "I (uV)", and nothing from a bare "V", which may be a chest lead.
std::string voltage_unit_in(const std::string& name);

}  // namespace adhex::formats
