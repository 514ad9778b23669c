// What the free text above a recording says of its sampling and its unit. Plain statements are
// used. Any other figure or unit that may be one is a doubt, so an unknown wording costs no answer.
#pragma once

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"

namespace adhex::formats {

/// A time or a frequency that may be the sampling's.
struct Sampling {
  std::string text;
  std::vector<double> intervals;  ///< In ms, for each unit that it may have, the likeliest first.
  bool sure = false;              ///< Whether it is said to be the sampling's.
};

std::vector<Sampling> samplings_in_title(const Array& array);

/// Empty if it states none. One that it only mentions raises the doubt "units".
std::string voltage_unit_in_title(const Array& array, const Reporter& reporter);

/// Whether its values are small enough.
bool may_be_volts(const Array& array);

/// "uV" from "UV", "V1_uV" or "I (uV)", and nothing from a bare "V", which may be a chest lead or
/// the quantity. Case does not count, since no heart gives megavolts.
std::string voltage_unit_in(const std::string& name);

}  // namespace adhex::formats
