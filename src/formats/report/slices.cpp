#include "formats/report/slices.hpp"

#include <algorithm>
#include <cmath>

#include "formats/mapping.hpp"
#include "formats/parallel.hpp"

namespace adhex::formats {
namespace {

constexpr int most_pixels_across = 512;
/// A larger grid gets one plane, since each costs a layer of blocks' inputs.
constexpr std::size_t most_cells_for_three_planes = std::size_t{1} << 27;

/// The middle of the blocks, weighted by their simulated cells.
Index middle_of_tissue(const model::Problem& problem) {
  Point sum{};
  double cells = 0;
  for (const model::BlockInfo& block : problem.blocks) {
    const Box box = problem.partition().box(block.id);
    const auto weight = static_cast<double>(block.cells);
    for (int axis = 0; axis < 3; ++axis) sum[axis] += weight * (box.lo[axis] + box.hi[axis]) / 2;
    cells += weight;
  }
  const auto along = [&](int axis) { return static_cast<int>(sum[axis] / cells); };
  return {along(0), along(1), along(2)};
}

std::vector<Plane> choose_planes(const model::Problem& problem) {
  const Index& shape = problem.grid.shape;
  const Index middle = middle_of_tissue(problem);
  Index normals{2, 1, 0};
  std::ranges::stable_sort(normals, {}, [&](int axis) { return shape[axis]; });
  std::vector<Plane> planes;
  for (const int normal : normals) {
    Plane plane{normal, middle[normal], {normal == 0 ? 1 : 0, normal == 2 ? 1 : 2}};
    for (int i = 0; i < 2; ++i) {
      const int cells = shape[plane.axes[i]];
      plane.strides[i] = (cells + most_pixels_across - 1) / most_pixels_across;
      plane.size[i] = (cells + plane.strides[i] - 1) / plane.strides[i];
    }
    planes.push_back(plane);
    if (shape[normal] == 1 || problem.grid.box().size() > most_cells_for_three_planes) break;
  }
  return planes;
}

double interpolate(const Canvas& times, const model::Problem& problem,
                   const model::Electrode& electrode) {
  double sum = 0;
  element_corners.for_each([&](Index corner) {
    double weight = 1;
    for (int axis = 0; axis < 3; ++axis) {
      weight *= corner[axis] == 1 ? electrode.fraction[axis] : 1 - electrode.fraction[axis];
    }
    const double time = times[problem.grid.wrap(electrode.element + corner)];
    sum += weight * (std::isnan(time) ? problem.dt * problem.steps : time);
  });
  return sum;
}

void put_dot(const Plane& plane, const Index& cell, double value, Values& pixels) {
  const int radius = std::ranges::max(plane.size) / 100;
  const Box all{{}, {plane.size[1], plane.size[0], 1}};
  const Index at{cell[plane.axes[1]] / plane.strides[1], cell[plane.axes[0]] / plane.strides[0], 0};
  Box{at, at + Index{1, 1, 1}}.grown({radius, radius, 0}).intersect(all).for_each([&](Index pixel) {
    pixels[all.index(pixel)] = value;
  });
}

/// In the file's order, since one plane may touch every page of it.
void for_each_pixel_of(const Canvas& canvas, const Plane& plane,
                       const std::function<void(std::size_t pixel)>& visit) {
  const int slow = canvas.strides[plane.axes[0]] > canvas.strides[plane.axes[1]] ? 0 : 1;
  std::array<int, 2> at{};
  for (at[slow] = 0; at[slow] < plane.size[slow]; ++at[slow]) {
    trim_mappings();
    for (at[1 - slow] = 0; at[1 - slow] < plane.size[1 - slow]; ++at[1 - slow]) {
      visit(at[1] * plane.size[0] + at[0]);
    }
  }
}

}  // namespace

Index Plane::cell(std::size_t pixel) const {
  Index at{};
  at[normal] = level;
  at[axes[0]] = static_cast<int>(pixel % size[0]) * strides[0];
  at[axes[1]] = static_cast<int>(pixel / size[0]) * strides[1];
  return at;
}

Slices::Slices(const Result& result, int threads)
    : result_(result), threads_(threads), planes_(choose_planes(result.job.problem)) {
  tissue_ = from_blocks([](std::uint32_t, const Cells&) { return [](Index) { return 1.0; }; });
}

Picture Slices::blank() const {
  Picture picture;
  for (const Plane& plane : planes_) picture.emplace_back(plane.pixels(), NAN);
  return picture;
}

Picture Slices::from_blocks(
    const std::function<CellValue(std::uint32_t, const Cells&)>& open) const {
  const model::Problem& problem = result_.job.problem;
  const Partition partition = problem.partition();
  std::vector<std::vector<std::array<std::size_t, 2>>> pixels(partition.blocks().size());
  for (std::size_t plane = 0; plane < planes_.size(); ++plane) {
    for (std::size_t pixel = 0; pixel < planes_[plane].pixels(); ++pixel) {
      const Index place = partition.place_of(planes_[plane].cell(pixel));
      pixels[partition.block_at(place)].push_back({plane, pixel});
    }
  }
  Picture picture = blank();
  parallel_for(problem.blocks.size(), threads_, [&](std::size_t place) {
    const auto& own = pixels[problem.blocks[place].id];
    if (own.empty()) return;
    const Cells cells = result_cells(result_, place);
    const CellValue value = open(place, cells);
    for (const auto& [plane, pixel] : own) {
      const Index cell = planes_[plane].cell(pixel);
      if (cells.simulated(cell)) picture[plane][pixel] = value(cell);
    }
  });
  return picture;
}

Picture Slices::of_output(const Canvas& canvas) const {
  Picture picture = blank();
  for (std::size_t plane = 0; plane < planes_.size(); ++plane) {
    for_each_pixel_of(canvas, planes_[plane], [&](std::size_t pixel) {
      if (is_tissue(plane, pixel)) picture[plane][pixel] = canvas[planes_[plane].cell(pixel)];
    });
  }
  return picture;
}

Picture Slices::of_input(const std::string& name) const {
  return from_blocks([&](std::uint32_t place, const Cells& cells) {
    return [&cells, values = owned_values(result_.input(name, place), cells, name)](Index cell) {
      return values[cells.owned_index(cell)];
    };
  });
}

std::vector<Reading> Slices::readings(int beat, const Canvas& activation) const {
  const model::Problem& problem = result_.job.problem;
  std::vector<Bytes> pieces(problem.blocks.size());
  parallel_for(pieces.size(), threads_, [&](std::size_t place) {
    pieces[place] = result_.input(model::observed_name(beat), place);
  });
  std::vector<Reading> found;
  for (const Bytes& piece : pieces) {
    for (const model::Electrode& electrode : piece.to_vector<model::Electrode>()) {
      const Box all = grid().box();
      if (!all.contains(electrode.element) ||
          !all.contains(grid().wrap(electrode.element + Index{1, 1, 1}))) {
        refuse("an electrode lies outside the grid, so the result is refused");
      }
      found.push_back(
          {electrode.element, electrode.observed, interpolate(activation, problem, electrode)});
    }
  }
  return found;
}

Picture Slices::of_readings(const std::vector<Reading>& readings, double Reading::*value) const {
  Picture picture = blank();
  for (std::size_t plane = 0; plane < planes_.size(); ++plane) {
    for (const Reading& reading : readings) {
      put_dot(planes_[plane], reading.element, reading.*value, picture[plane]);
    }
  }
  return picture;
}

}  // namespace adhex::formats
