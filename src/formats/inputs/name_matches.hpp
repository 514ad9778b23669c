// Finds the lists of the receivers and of their traces that hold the same names.
#pragma once

#include <cstdint>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// How surely two lists with the same entries name the same things.
enum class Certainty : std::uint8_t {
  weak,    ///< Numbers that may count something else. They move no trace.
  likely,  ///< Text in any two lists, or numbers that count up in lists that belong together.
  sure     ///< Names in lists that belong together: the main ones, or two with one heading.
};

struct NameMatch {
  /// Each side's list, or those that give the names together, as a catheter and a pole do.
  std::vector<const NameList*> receivers;
  std::vector<const NameList*> traces;
  std::vector<std::size_t> order;  ///< For each receiver, the place of its trace.
  Certainty certainty = Certainty::weak;
  int counting_sides = 0;  ///< On how many sides it rests on numbers that only count up.
};

/// They point into the arguments, whose lists all have one length.
std::vector<NameMatch> find_matches(const std::vector<NameList>& receivers,
                                    const std::vector<NameList>& traces);

bool holds_numbers(const NameList& list);
bool is_constant(const NameList& list);
bool belong_together(const NameList& one, const NameList& other);

}  // namespace adhex::formats
