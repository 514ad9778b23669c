// Names without the marks and zeros that programs add or change, so that they can be compared.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace adhex::formats {

/// "CS 1-2", "cs.01.02" and "CS1_2" all give "cs 1 2". "03" and "3.0" give "3".
std::vector<std::string> plainly_spelled(const std::vector<std::string>& names);

enum class Omit : std::uint8_t { shared_parts, any_parts };

/// The labels plainly spelled, and again without a few parts at either end, as "V_" or "(mV)".
std::vector<std::vector<std::string>> plain_spellings(const std::vector<std::string>& labels,
                                                      Omit omit);

}  // namespace adhex::formats
