#include "formats/inputs/field.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "formats/blame.hpp"
#include "formats/inputs/headings.hpp"
#include "formats/mapping.hpp"
#include "formats/memo.hpp"

namespace adhex::formats {
namespace {

Shape wanted_shape(const Grid& grid, int components) {
  Shape shape(grid.shape.begin(), grid.shape.end());
  if (components > 1) shape.push_back(components);
  return shape;
}

std::string hint_on_axes(Shape found, Shape wanted) {
  std::erase(found, 1);
  std::erase(wanted, 1);
  return std::ranges::is_permutation(found, wanted) ? "; its axes seem to be in another order" : "";
}

/// Whether an edge of the image strays from its axis by over a hundredth of a voxel.
bool is_tilted(const Affine& affine, const Index& shape) {
  for (int j = 0; j < 3; ++j) {
    Point edge{std::abs(affine[0][j]), std::abs(affine[1][j]), std::abs(affine[2][j])};
    std::ranges::sort(edge);
    if (edge[1] * (shape[j] - 1) > edge[2] / 100) return true;
  }
  return false;
}

}  // namespace

std::string describe(const Point& point) {
  return fmt::format("({:.6g}, {:.6g}, {:.6g})", point[0], point[1], point[2]);
}

std::string describe(const Grid& grid, const Index& cell) {
  const Index at = grid.wrap(cell);
  return fmt::format("cell [{}, {}, {}] at {} mm", at[0], at[1], at[2],
                     describe(grid.position(at)));
}

std::string describe_extent(const Grid& grid) {
  return fmt::format("{} to {} mm", describe(grid.origin),
                     describe(grid.position(grid.shape - Index{1, 1, 1})));
}

Field::Field(const FieldSpec& spec, ArrayShelf& shelf, const Grid& grid, int components)
    : name_(describe(spec)), grid_(grid), components_(components) {
  ArrayPtr array = shelf.get(spec, grid);
  if (!array) {
    number_ = *spec.number();
    return;
  }
  if (const auto curve = spec.tuning) {
    array = std::make_shared<Array>(
        converted(*array, [curve](double velocity) { return curve->conductivity(velocity); }));
  }
  memo_ = spec.is_velocity ? nullptr : shelf.memo_for(spec);
  memo_key_ = memo_key(spec);
  blaming(name_, [&] { array->affine ? take_image(array, *array->affine) : take_array(array); });
}

void Field::take_array(const ArrayPtr& array) {
  if (array->electrodes) bad_input("it lists positions, where a value for each cell is needed");
  for (const ArrayPtr& reading : {array, array->trimmed}) {
    if (!reading) continue;
    volume_ = Volume::of(components_ == 3 ? in_order_of_axes(reading) : reading, grid_.shape,
                         components_);
    if (volume_) return;
  }
  const Shape wanted = wanted_shape(grid_, components_);
  bad_input("it has the shape {}, but the grid needs {}{}", to_string(array->view.shape),
            to_string(wanted), hint_on_axes(array->view.shape, wanted));
}

void Field::take_image(const ArrayPtr& array, const Affine& affine) {
  const auto volume = Volume::of(array, components_);
  if (!volume) bad_input("it has the shape {}, which no image has", to_string(array->view.shape));
  const ImageFrame& frame = image_.emplace(*volume, affine).frame();
  const bool tilted = is_tilted(affine, volume->box().hi);
  coincides_ = !tilted && frame.coincides(grid_);
  // An array that was saved with a careless affine would be sampled in one corner only.
  const Grid own = frame.covering_grid(frame.spacing());
  const bool in_place = coincides_ && squared_distance(own.origin, grid_.origin) <
                                          squared_distance(own.spacing, {}) / 100;
  if (volume->box().hi == grid_.shape && !in_place && !tilted) {
    bad_input(
        "it has the grid's shape but not its place: its voxels of {} mm span {}, and the grid's "
        "cells of {} mm span {}; correct its affine or [grid]",
        describe(own.spacing), describe_extent(own), describe(grid_.spacing),
        describe_extent(grid_));
  }
}

void Field::sample(const CellRun& run, double* out) const {
  if (image_) return image_->read(grid_, run, components_, out);
  std::fill_n(out, static_cast<std::size_t>(run.count) * components_, number_);
}

Values Field::read(const Box& box) const {
  Values values(box.size() * components_);
  trim_mappings();
  if (!volume_) {
    Box{box.lo, {box.hi[0], box.hi[1], box.lo[2] + 1}}.for_each([&](Index first) {
      sample({first, box.extent(2)}, &values[box.index(first) * components_]);
    });
    return values;
  }
  // Each period of the grid that the box meets is one straight read.
  const Partition whole{grid_};
  const Index one{1, 1, 1};
  Box{whole.place_of(box.lo), whole.place_of(box.hi - one) + one}.for_each([&](Index place) {
    const Box period = whole.box_at(place);
    volume_->read(box.intersect(period).shifted(-period.lo), box.shifted(-period.lo),
                  values.data());
  });
  return values;
}

Values Field::read(const Cells& cells, const Box& box) const {
  const std::string key =
      fmt::format("cells {} {} {}", fmt::join(box.lo, ","), fmt::join(box.hi, ","), memo_key_);
  return Memo::recall(memo_, key, [&] { return read_cells(cells, box); });
}

Values Field::read_cells(const Cells& cells, const Box& box) const {
  Values values = volume_ ? read(box) : Values(box.size() * components_);
  if (!volume_) trim_mappings();
  double* next = values.data();
  cells.for_each_run(box, [&](const CellRun& run) {
    const double* dense = &values[box.index(run.first) * components_];
    const std::size_t count = static_cast<std::size_t>(run.count) * components_;
    if (!volume_) {
      sample(run, next);
    } else if (next != dense) {
      std::copy_n(dense, count, next);
    }
    next += count;
  });
  values.resize(next - values.data());
  return values;
}

}  // namespace adhex::formats
