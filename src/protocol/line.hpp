// The records can fork: a lone keeper may start from an old or empty disk, and an operator may set
// them back. So positions and terms compare only within one line of their history.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/view.hpp"

namespace adhex {

/// Names a line. A random mark is appended at the first start, at each setback, and whenever the
/// records go from one voter to two. Records of an older release have none until they restart.
using Marks = std::vector<std::uint64_t>;

enum class Kin : std::uint8_t { same, earlier, later, rival };

/// What the line `one` is to `other`. A line is earlier than those that begin with its marks.
inline Kin kin_of(const Marks& one, const Marks& other) {
  const auto [ours, theirs] = std::ranges::mismatch(one, other);
  if (ours == one.end()) return theirs == other.end() ? Kin::same : Kin::earlier;
  return theirs == other.end() ? Kin::later : Kin::rival;
}

/// The line in which a leader was elected.
struct Line {
  Marks marks;
  /// The mark that a second voter will add, if there is only one. It is drawn by that voter's
  /// process, so an old disk of the same line has another.
  std::uint64_t growth = 0;
  ClusterLife life;  ///< For nodes whose records have no marks yet.
  ADHEX_FIELDS(marks, growth, life)

  /// Whether the records go on in `later` with all that they have now.
  bool leads_to(const Marks& later) const {
    return later.size() >= marks.size() && std::equal(marks.begin(), marks.end(), later.begin()) &&
           std::all_of(later.begin() + std::ssize(marks), later.end(),
                       [this](std::uint64_t mark) { return mark == growth; });
  }
  /// Whether the terms, jobs and epochs of the two mean the same.
  bool is_continuous_with(const Line& other) const {
    return leads_to(other.marks) || other.leads_to(marks);
  }
};

}  // namespace adhex
