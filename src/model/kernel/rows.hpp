// Where a block's padded cells lie in memory.
//
// A row is one x and one y, and is cut into lines. Only the lines that hold a simulated cell are
// stored, in C order, so empty space costs neither memory nor time. "Local" coordinates are along
// the kernel's axes. They start at the padded box's lowest corner, or along z at the tile that
// holds it, whichever leaves fewer lines to compute under a mask.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "grid/cells.hpp"
#include "model/guarded.hpp"
#include "model/kernel/line.hpp"

namespace adhex::model {

/// Simulated cells of one line that follow each other.
struct Segment {
  Index first;
  int count;
  std::size_t index;  ///< In a padded vector.
  std::size_t offset;
};

class Rows {
 public:
  explicit Rows(const Cells& cells);

  /// A length for arrays that follow each other and hold this many cells. They must not start at
  /// the same place in a 4 KiB page, where the processor would take loads from one for dependent
  /// on stores to the other.
  static std::size_t staggered(std::size_t cells);

  const Cells& cells() const { return cells_; }
  /// The length of a field's array.
  std::size_t size() const { return size_; }
  int planes() const { return shape_[0]; }
  int rows() const { return shape_[1]; }
  int per_row() const { return (shape_[2] + line_width - 1) / line_width; }
  int width() const { return per_row() * line_width; }
  bool thin(int local_axis) const { return cells_.grid().thin(axes_[local_axis]); }

  Index local(Index cell) const { return along_axes(cell - corner_); }
  Box local(const Box& box) const { return {local(box.lo), local(box.hi)}; }
  Index along_axes(Index i) const { return {i[axes_[0]], i[axes_[1]], i[axes_[2]]}; }
  Index cell(Index local) const {
    Index cell = corner_;
    for (int axis = 0; axis < 3; ++axis) cell[axes_[axis]] += local[axis];
    return cell;
  }

  /// How many lines are stored before a row. x may be planes(), with y = 0.
  std::uint32_t lines_before(int x, int y = 0) const {
    return starts_[static_cast<std::size_t>(x) * rows() + y];
  }
  /// The offset of a plane's first line.
  std::ptrdiff_t start(int x) const { return std::ptrdiff_t{lines_before(x)} * line_width; }
  /// The z of each stored line of a row.
  std::span<const int> row(int x, int y) const {
    return {z_.data() + lines_before(x, y), z_.data() + lines_before(x, y + 1)};
  }

  /// The place of a simulated cell.
  std::size_t offset(Index local) const {
    const int lane = local[2] % line_width;
    const std::span<const int> lines = row(local[0], local[1]);
    const int* line = lines.data() + local[2] / line_width;
    if (std::ssize(lines) != per_row()) line = &*std::ranges::lower_bound(lines, local[2] - lane);
    return (line - z_.data()) * line_width + lane;
  }

  /// Calls visit(Segment) for all simulated cells, in C order.
  void for_each_segment(const auto& visit) const {
    for (int x = 0; x < planes(); ++x)
      for_each_segment({{x, 0, 0}, {x + 1, rows(), width()}}, visit);
  }

  /// The same for a local box.
  void for_each_segment(const Box& box, const auto& visit) const {
    cells_.for_each_run({cell(box.lo), cell(box.hi)}, [&](const CellRun& run) {
      Segment segment{run.first, 0, cells_.padded_index(run.first), offset(local(run.first))};
      for (int left = run.count; left > 0; left -= segment.count) {
        segment.count = std::min<int>(left, line_width - segment.offset % line_width);
        visit(segment);
        segment.first[2] += segment.count;
        segment.index += segment.count;
        segment.offset += segment.count;
      }
    });
  }

  /// The lanes of the owned box's rows, empty ones included and ghosts left out.
  std::uint64_t computed_cells() const;
  void add_to(Guarded& guarded) const;

 private:
  const Cells& cells_;
  Index axes_;
  Index corner_;
  Index shape_;
  std::vector<int> z_;
  std::vector<std::uint32_t> starts_;  ///< Each row's first line, and the end.
  std::size_t size_ = 0;
};

}  // namespace adhex::model
