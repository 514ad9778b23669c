// Each plane's list of all its stored lines. A plane that is like the one before it shares its
// list, so a solid block has only a few, and they stay in the cache.
#pragma once

#include <memory>
#include <vector>

#include "model/kernel/rates.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

/// Where a rising list of counts leaves its first value, and reaches its last.
Range rise(const auto& counts) {
  const int end = std::ranges::lower_bound(counts, counts.back()) - counts.begin();
  const int begin = std::ranges::upper_bound(counts, counts.front()) - counts.begin() - 1;
  return {std::min(begin, end), end};
}

/// Some lines of a plane, by y and then z.
struct List {
  std::vector<Line> lines;
  std::vector<int> rows;  ///< Each row's first line, and the end.
  Range used_rows;        ///< From the first that has a line to the last.

  int size() const { return rows.back(); }
  std::span<const Line> all() const { return in({0, size()}); }
  std::span<const Line> in(Range range) const {
    return {lines.data() + range.begin, lines.data() + range.end};
  }
  /// The lines of some rows, which may lie outside the plane.
  Range lines_of(Range some) const {
    const int last = static_cast<int>(rows.size()) - 1;
    const int first = std::clamp(some.begin, 0, last);
    return {rows[first], rows[std::clamp(some.end, first, last)]};
  }
  /// The doubles of a field from the first of these lines to the last.
  std::ptrdiff_t stored_size(Range range) const {
    if (range.size() == 0) return 0;
    return lines[range.end - 1].at.here + line_width - lines[range.begin].at.here;
  }
  /// Adds the end of the rows, and the entries that may be read past the last.
  void close();
  void add_to(Guarded& guarded) const;

  /// What a stepper's four lists take for each cell of their lines.
  static constexpr std::size_t cell_bytes = 4 * sizeof(Line) / line_width;
};

/// For each plane.
using Lists = std::vector<std::shared_ptr<const List>>;

Lists link_lines(const Rows& rows, const Rates& rates);

/// Each of the lists once, but for those that are also among `others`.
Guarded guarded_lists(const Lists& lists, Parity parity, const Lists& others = {});

}  // namespace adhex::model
