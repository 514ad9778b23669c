// The part of each given lead field that all simulated cells have in common. K is blind to a
// constant only in exact numbers, so it is taken off, as it is for a point: see
// model/lead_field.hpp.
#pragma once

#include <map>

#include "setup/cutters/leads.hpp"

namespace adhex::setup {

class LeadConstants {
 public:
  /// Reads the fields once. `leads` must outlive it.
  LeadConstants(const LeadCutter& leads, const ForEachBlock& blocks);

  /// Cuts the fields, less their constants.
  void cut(const Block& block) const;

 private:
  const LeadCutter& leads_;
  std::map<std::string, std::pair<double, double>> ranges_;  ///< Of each field's values.
};

}  // namespace adhex::setup
