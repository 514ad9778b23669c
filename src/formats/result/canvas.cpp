#include "formats/result/canvas.hpp"

#include <algorithm>

namespace adhex::formats {

std::vector<int> Frame::shape() const {
  std::vector<int> extents(grid.shape.begin(), grid.shape.begin() + axes);
  if (components > 1) extents.push_back(components);
  return extents;
}

CellList::CellList(const Grid& grid, std::vector<Index> cells) : cells_(std::move(cells)) {
  for (int axis = 0; axis < 3; ++axis) {
    planes_[axis].resize(grid.shape[axis]);
    for (std::uint32_t i = 0; i < cells_.size(); ++i)
      planes_[axis].at(cells_[i][axis]).push_back(i);
  }
}

Canvas Canvas::in_c_order(double* data, const Frame& frame) {
  const auto cell = static_cast<std::size_t>(frame.components);
  const std::size_t row = cell * frame.grid.shape[2];
  return {nullptr, data, {row * frame.grid.shape[1], row, cell}};
}

Index Canvas::axes_in_order(const Grid& grid) const {
  Index axes{2, 1, 0};
  std::ranges::stable_sort(axes, {}, [&](int axis) { return grid.thin(axis) ? 0 : strides[axis]; });
  return axes;
}

}  // namespace adhex::formats
