// What a header says about a table of points: which column is which, and in what unit.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/array.hpp"
#include "formats/arrays/unit.hpp"

namespace adhex::formats {

enum class Role : std::uint8_t { x, y, z, time, weight };

struct Column {
  std::size_t place = 0;
  UnitChange to_mm_or_ms;
  std::string unit;  ///< Empty if its heading has none.
};
using Columns = std::map<Role, Column>;

/// Empty unless they head points. Without a time those serve only as receivers.
Columns point_columns(const std::vector<std::string>& headings);

std::optional<Role> role_of_heading(const std::string& heading);

inline constexpr std::array all_later_times{LaterTimes::repolarisation, LaterTimes::durations};

/// Whether it is that of repolarisation times or of durations.
bool heads_later_times(const std::string& heading);

/// The headings, changed so that the column of those times is the only one of times. Nothing if
/// they need no change. Headings that name only other times are bad input.
std::optional<std::vector<std::string>> headings_for(LaterTimes times,
                                                     std::vector<std::string> headings);

/// Whether it has the word "weight", though perhaps among words that mean nothing here.
bool may_head_weights(const std::string& heading);

/// For such a column whose values differ, where it is not understood.
[[noreturn]] void refuse_unclear_weights(const std::string& heading);

/// A unit of a whole table of points is that of its positions or of its times.
std::string with_tables_unit(const std::string& heading, const std::string& unit);

/// By the first of these lower-case words that heads a column.
std::optional<std::size_t> column_called(std::initializer_list<const char*> words,
                                         const std::vector<std::string>& headings);

/// Joins the words of a header that was split at spaces, where they are one known heading.
std::vector<std::string> rejoined(const std::vector<std::string>& words);

/// "mV" from "V1 (mV)" or "V1 [mV]".
std::string in_brackets(const std::string& given);

/// The same, or empty if that is no known unit.
std::string unit_in_brackets(const std::string& heading);

}  // namespace adhex::formats
