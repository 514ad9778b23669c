// A job's electrodes and leads: see model/leads.hpp.
#pragma once

#include "formats/inputs/trace_rows.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class LeadCutter {
 public:
  /// Opens the arrays of [signals]. `problem` has its grid and its parameters.
  LeadCutter(const SignalsSpec& spec, ArrayShelf& shelf, const model::Problem& problem);

  /// Without its stride, and without the electrodes that no lead uses.
  const model::Signals& signals() const { return signals_; }
  /// The leads, as the receivers of a recording.
  const ListedReceivers& listed() const { return listed_; }
  /// The leads with an electrode that a flag in the table of positions leaves out.
  std::vector<std::size_t> flagged(const Reporter& reporter) const;

  /// The numbers of the leads that are called as those on the chest are: "V" and a digit.
  std::vector<int> chest_leads() const;

  /// The field z of each of these leads, at the owned cells.
  std::vector<Values> fields_of(const std::vector<int>& leads, const Cells& cells) const;

  /// Cuts the lead fields.
  void cut(const Block& block) const;

 private:
  void read_electrodes(const SignalsSpec& spec, ArrayShelf& shelf);
  void name_electrodes(const SignalsSpec& spec);
  void find_leads(const SignalsSpec& spec);
  void keep_used_electrodes(const SignalsSpec& spec, ArrayShelf& shelf, const Grid& grid);

  std::size_t points_ = 0;      ///< How many of the electrodes have a position.
  ListedReceivers electrodes_;  ///< All that the job gives.
  std::vector<std::string> names_;
  std::vector<model::Lead> leads_;  ///< By those electrodes.
  ListedReceivers listed_;
  model::Signals signals_;
  std::vector<Field> fields_;
};

}  // namespace adhex::setup
