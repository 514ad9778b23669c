#include "model/kernel/rows.hpp"

#include "band/tiles.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

static_assert(line_width == band::tile_side);

/// A line in two tiles costs a line more wherever a row's awake cells begin and end. A short row
/// of tissue is mostly awake as a whole, and there it saves a line of ghosts.
Index lowest_corner(const Cells& cells, int z_axis) {
  constexpr int short_row = 12 * line_width;
  const Box& padded = cells.padded();
  Index corner = padded.lo;
  const bool may_sleep = !cells.grid().periodic[z_axis] &&
                         cells.owned().lo[z_axis] % band::tile_side == 0 &&
                         band::period_steps % cells.depth() == 0;
  if (!may_sleep) return corner;
  const int shift = corner[z_axis] % line_width;
  const int length = padded.extent(z_axis);
  const bool saves = (length - 1) / line_width < (shift + length - 1) / line_width;
  if (saves && length <= short_row && cells.padded_count() == padded.size()) return corner;
  corner[z_axis] -= shift;
  return corner;
}

}  // namespace

std::size_t Rows::staggered(std::size_t cells) {
  constexpr std::size_t page = 4096 / sizeof(double);
  constexpr std::size_t stagger = 27 * line_width;
  return cells < 64 * page ? cells : cells + (page + stagger - cells % page) % page;
}

Rows::Rows(const Cells& cells)
    : cells_(cells),
      axes_(kernel_axes(cells.grid())),
      corner_(lowest_corner(cells, axes_[2])),
      shape_(local(cells.padded().hi)) {
  const std::size_t count = static_cast<std::size_t>(planes()) * rows();
  starts_.reserve(count + 1);
  // Only thin axes change places, so C order is also the order of local coordinates.
  cells.for_each_run(cells.padded(), [&](const CellRun& run) {
    const auto [x, y, first] = local(run.first);
    starts_.resize(static_cast<std::size_t>(x) * rows() + y + 1, z_.size());
    for (int z = first - first % line_width; z < first + run.count; z += line_width) {
      if (z_.size() == starts_.back() || z_.back() != z) z_.push_back(z);
    }
  });
  starts_.resize(count + 1, z_.size());
  size_ = staggered((z_.size() + 1) * line_width);  // The last line has a next one too.
}

void Rows::add_to(Guarded& guarded) const {
  for (const Index* index : {&axes_, &corner_, &shape_}) guarded.add(std::span(index, 1));
  guarded.add(z_);
  guarded.add(starts_);
  guarded.add(std::span(&size_, 1));
}

std::uint64_t Rows::computed_cells() const {
  Box counted = local(cells_.owned());
  if (counted.hi[2] == shape_[2]) counted.hi[2] = width();
  std::uint64_t count = 0;
  for (int x = counted.lo[0]; x < counted.hi[0]; ++x) {
    for (int y = counted.lo[1]; y < counted.hi[1]; ++y) {
      for (const int z : row(x, y)) {
        count += counted.intersect({{x, y, z}, {x + 1, y + 1, z + line_width}}).size();
      }
    }
  }
  return count;
}

}  // namespace adhex::model
