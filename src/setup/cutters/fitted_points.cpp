#include "setup/cutters/fitted_points.hpp"

#include <algorithm>
#include <cmath>

#include "setup/cutters/stimuli.hpp"

namespace adhex::setup {
namespace {

constexpr Index one{1, 1, 1};

}  // namespace

Index nearest_cell(const Grid& grid, const Point& position) {
  Index cell;
  for (int axis = 0; axis < 3; ++axis) {
    const double place = std::round((position[axis] - grid.origin[axis]) / grid.spacing[axis]);
    cell[axis] = static_cast<int>(std::clamp(place, 0.0, grid.shape[axis] - 1.0));
  }
  return cell;
}

Cells cells_of(const Grid& grid, const Box& box, const std::optional<Field>& mask) {
  if (!mask) return {grid, box, 1, {}};
  const Values tissue = mask->read(Cells::mask_box(grid, box, 1));
  const double* next = tissue.data();
  return {grid, box, 1,
          Cells::pack_mask(grid, box, 1, [&](Index /*in C order*/) { return is_set(*next++); })};
}

PacedCells::PacedCells(const Cells& cells)
    : cells_(cells), box_(cells.owned().grown(one)), paced_(box_.size()) {}

void PacedCells::add_around(const Index& cell) {
  Box{cell - one, cell + one + one}.intersect(box_).for_each(
      [&](Index near) { paced_[box_.index(near)] = true; });
}

void PacedCells::add_shape(const model::Stimulus& stimulus) {
  const Grid& grid = cells_.grid();
  cells_near(stimulus, grid).intersect(box_.grown(one)).for_each([&](Index cell) {
    if (stimulus.covers(grid.position(cell))) add_around(cell);
  });
}

void PacedCells::add_region(const Field& region) {
  const Box box = box_.grown(one).intersect(cells_.grid().box());
  const Values values = region.read(box);
  box.for_each([&](Index cell) {
    if (is_set(values[box.index(cell)])) add_around(cell);
  });
}

bool PacedCells::has(const model::Electrode& electrode) const {
  Index cell = electrode.element;
  for (int axis = 0; axis < 3; ++axis) cell[axis] += electrode.fraction[axis] > 0.5 ? 1 : 0;
  return has(cell);
}

Values pixels_of(const Image& map, const Cells& cells) {
  const Grid& grid = cells.grid();
  Values pixels(cells.owned_count());
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    const std::optional<Point> centre = map.centre_of_voxel_at(grid.position(cell));
    pixels[i] = static_cast<double>(grid.global_index(centre ? nearest_cell(grid, *centre) : cell));
  });
  return pixels;
}

}  // namespace adhex::setup
