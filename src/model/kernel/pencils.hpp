// Where a block's padded cells lie in memory.
//
// A pencil is one x and eight consecutive z, and runs along y. Only its rows that hold a simulated
// cell are stored, so empty space costs neither memory nor time. Pencils follow each other by x,
// then z. "Local" coordinates are along the kernel's axes, from the padded box's lowest corner.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "grid/cells.hpp"
#include "model/kernel/run.hpp"

namespace adhex::model {

/// Simulated cells that follow each other both in a padded vector and in memory.
struct Segment {
  Index first;
  int count;
  std::size_t index;  ///< In a padded vector.
  std::size_t offset;
};

/// Where the first member for the cell at `offset` is in an array of Tensors.
constexpr std::size_t tensor_offset(std::size_t offset) {
  return (offset - offset % pencil_width) * tensor_lines + offset % pencil_width;
}

class Pencils {
 public:
  explicit Pencils(const Cells& cells);

  const Cells& cells() const { return cells_; }
  /// The length of a field's array.
  std::size_t size() const { return size_; }
  int planes() const { return shape_[0]; }
  int rows() const { return shape_[1]; }
  int per_plane() const { return (shape_[2] + pencil_width - 1) / pencil_width; }
  /// From a row to the next one, which along a thin axis is itself.
  int next_y() const { return cells_.grid().thin(axes_[1]) ? 0 : pencil_width; }

  Index local(Index cell) const {
    const Index d = cell - cells_.padded().lo;
    return {d[axes_[0]], d[axes_[1]], d[axes_[2]]};
  }
  Box local(const Box& box) const { return {local(box.lo), local(box.hi)}; }
  Index cell(Index local) const {
    Index cell = cells_.padded().lo;
    for (int axis = 0; axis < 3; ++axis) cell[axes_[axis]] += local[axis];
    return cell;
  }

  /// The place of a simulated cell.
  std::size_t offset(Index local) const {
    const Run* run = &runs_[starts_[local[0] * per_plane() + local[2] / pencil_width]];
    while (run->y_end <= local[1]) ++run;
    return run->here + local[1] * pencil_width + local[2] % pencil_width;
  }

  /// The runs at one x, in the order of their offsets. There are none outside the box.
  std::span<const Run> plane(int x) const {
    if (x < 0 || x >= planes()) return {};
    return {runs_.data() + starts_[x * per_plane()], runs_.data() + starts_[(x + 1) * per_plane()]};
  }

  /// Calls visit(Segment) for all simulated cells, in C order.
  void for_each_segment(const auto& visit) const {
    for (int x = 0; x < planes(); ++x) for_each_segment(x, visit);
  }

  /// The same for one plane.
  void for_each_segment(int x, const auto& visit) const {
    cells_.for_each_run(
        {cell({x, 0, 0}), cell({x + 1, shape_[1], shape_[2]})}, [&](const CellRun& run) {
          std::size_t index = cells_.padded_index(run.first);
          for (int done = 0; done < run.count;) {
            const Index first = run.first + Index{0, 0, done};
            const Index place = local(first);
            const int count = std::min(run.count - done, pencil_width - place[2] % pencil_width);
            visit(Segment{first, count, index, offset(place)});
            index += count;
            done += count;
          }
        });
  }

  /// The lanes of the owned box's rows, empty ones included and ghosts left out.
  std::uint64_t computed_cells() const;

 private:
  std::span<const Run> pencil(int x, int number) const;
  void place_runs();
  void link_runs();
  void append_linked(int x, Run run, std::vector<Run>& linked) const;

  const Cells& cells_;
  Index axes_;
  Index shape_;
  std::vector<Run> runs_;
  std::vector<std::uint32_t> starts_;  ///< Each pencil's first run, and the end.
  std::size_t size_ = 0;
};

}  // namespace adhex::model
