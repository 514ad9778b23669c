// An ECG may have fewer leads than the job, as when a recorder stores only the eight independent
// ones, or more, such as Frank's three.
#pragma once

#include "setup/cutters/waveforms.hpp"

namespace adhex::setup {

/// With a row for each of `leads`. If the recording's columns name only some of them, or further
/// standard leads, the absent ones are NaN and the spare ones are left out, each with a note.
Waveforms read_recorded_leads(const FieldSpec& spec, ArrayShelf& shelf,
                              const ListedReceivers& leads);

/// A table of leads that was named outside a job.
struct LeadTable {
  std::vector<std::string> headings;
  Values values;                   ///< In mV, with a row for each sample.
  std::optional<double> interval;  ///< In ms, by the option ":rate=", its clock or its title.
  Notes notes;
};

using NameTest = std::function<bool(const std::string&)>;

/// By the rules of a job's recording, but its clock may start at any time, and columns that are no
/// leads may have other units.
LeadTable read_lead_table(const std::filesystem::path& path, const NameTest& is_lead);

}  // namespace adhex::setup
