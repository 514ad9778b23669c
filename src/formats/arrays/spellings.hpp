// Names without the marks, zeros and shared parts that programs add or change, so that they can be
// compared.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

namespace adhex::formats {

using Words = std::vector<std::string>;

/// Its runs of letters and of digits, in lower case and without leading zeros: "CS 01-2" gives
/// "cs", "1" and "2". A prime is a letter, and a name that is one number stays whole.
Words words_of_name(const std::string& name);

/// Whether one of those words is a number.
bool is_numeral(const std::string& word);

/// In lower case, and without what all start or end with: "Fibre X (-)" and "fibre Y (-)" give "x"
/// and "y".
Words differing_parts(Words names);

/// Whether no two are the same.
bool tell_apart(const Words& names);

/// One way to write a list of names.
struct Spelling {
  Words names;   ///< Without the words that all of them have.
  Words shared;  ///< Those words, sorted.
};

/// From the strictest to the loosest: as they are written; by their words, where only the order of
/// the numbers counts; and with their words run together. Names that differ, as "RV+" and "RV-"
/// do, differ in each.
std::array<Spelling, 3> spellings_of(const Words& names);

/// The names' numbers, if they differ in nothing but one number, as "V2 (mV)" and "V10 (mV)" do.
std::optional<std::vector<double>> numbering_of(const Words& names);

/// The first name whose number is below that of the one before, if each has a number of its own.
/// Numbers that repeat, as where tables were put end to end, tell no order.
std::optional<std::size_t> first_out_of_order(const Words& names);

/// Whether each has the number after that of the one before.
bool count_up(const Words& names);

}  // namespace adhex::formats
