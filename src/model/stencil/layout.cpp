#include "model/stencil/layout.hpp"

#include <cstring>

#include "model/tissue.hpp"

namespace adhex::model::stencil {

Layout::Layout(const Grid& grid, const Box& owned, int radius, int round_steps)
    : axes_(kernel_axes(grid)) {
  for (int left = 0; left <= round_steps; ++left) boxes_.push_back(grid.pad(owned, left * radius));
  const Box& padded = boxes_.back();
  const auto radius_along = [&](int axis) { return grid.thin(axes_[axis]) ? 0 : radius; };
  corner_ = padded.lo;
  row_ = round_up(padded.extent(axes_[2]) + radius, cache_line);
  reach_ = round_up(radius_along(1) * row_ + radius, group);
  plane_ = round_up(padded.extent(axes_[1]) * row_, group) + 2 * reach_;
  plane_reach_ = radius_along(0);
  planes_ = padded.extent(axes_[0]) + 2 * plane_reach_;
  for (const Box& box : boxes_) extents_.push_back(extent_of(box));
}

Extent Layout::extent_of(const Box& box) const {
  const std::ptrdiff_t first = offset(box.lo);
  const std::ptrdiff_t last = offset(box.hi - Index{1, 1, 1});
  return {{plane_of(first), plane_of(last) + 1},
          {first % plane_ / group * group, round_up(last % plane_ + 1, group)}};
}

std::vector<std::uint8_t> Layout::live(const Cells& cells, int left) const {
  std::vector<std::uint8_t> bits(size() / 8);
  const std::ptrdiff_t step = z_step();
  cells.for_each_run(box(left), [&](const CellRun& run) {
    const std::ptrdiff_t first = offset(run.first);
    for (auto i = first; i < first + run.count * step; i += step) bits[i >> 3] |= 1U << (i & 7);
  });
  return bits;
}

std::vector<Line> Layout::lines_of(const double* array) const {
  std::vector<Line> lines{{array, -1}};
  for (std::ptrdiff_t plane = 1; plane < planes_; ++plane) {
    const double* values = array + offset(plane, 0);
    const bool repeats = std::memcmp(values - plane_, values, plane_ * sizeof(double)) == 0;
    lines.push_back({array, -1, repeats ? lines.back().back + plane_ : 0});
  }
  return lines;
}

}  // namespace adhex::model::stencil
