// The records can fork: a lone keeper may start from an old or empty disk, and an operator may set
// them back. So positions and terms compare only within one line of their history.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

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

}  // namespace adhex
