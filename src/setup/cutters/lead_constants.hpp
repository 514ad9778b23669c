// The part of each given lead field that all cells of a piece of tissue have in common. K is blind
// to such a constant only in exact numbers, so it is taken off, as it is for a point: see
// model/lead_field.hpp.
#pragma once

#include <map>

#include "setup/cutters/lead_slopes.hpp"
#include "setup/cutters/leads.hpp"
#include "setup/doubts/islands.hpp"

namespace adhex::setup {

class LeadConstants {
 public:
  /// Reads the fields once. `leads` must outlive it.
  LeadConstants(const LeadCutter& leads, const ForEachBlock& blocks);

  /// See Signals::has_flat_field.
  bool has_flat_field() const;
  /// Cuts the fields, less their constants.
  void cut(const Block& block) const;
  /// Of the fields' pieces with their constants. See control::hash_of_lead_fields().
  Hash hash_as_given(const model::Problem& problem) const;

 private:
  /// For each owned cell.
  std::vector<std::size_t> islands_of(const Cells& cells) const;

  const LeadCutter& leads_;
  Islands islands_{{}, {}};  ///< Of the active elements.
  /// Of each field's values on each island.
  std::map<std::string, std::map<std::size_t, Spread>> ranges_;
  std::map<std::string, std::map<BlockId, Hash>> contents_;
  std::map<std::string, LeadSlopes> slopes_;
};

}  // namespace adhex::setup
