#include "formats/report/samples.hpp"

#include <algorithm>
#include <cmath>

#include "formats/mapping.hpp"
#include "formats/parallel.hpp"

namespace adhex::formats {
namespace {

constexpr int most_pixels_across = 512;

/// It gets one plane, since each costs a layer of blocks' inputs.
bool is_very_large(const Grid& grid) { return grid.box().size() > std::size_t{1} << 27U; }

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
    if (shape[normal] == 1 || is_very_large(problem.grid)) break;
  }
  return planes;
}

}  // namespace

Index Plane::cell(std::size_t pixel) const {
  Index at{};
  at[normal] = level;
  at[axes[0]] = static_cast<int>(pixel % size[0]) * strides[0];
  at[axes[1]] = static_cast<int>(pixel / size[0]) * strides[1];
  return at;
}

Samples::Samples(const Result& result, int threads)
    : result_(result),
      threads_(threads),
      planes_(choose_planes(result.job.problem)),
      surface_(result, threads) {
  std::vector<Index> all;
  for (const Plane& plane : planes_) {
    for (std::size_t i = 0; i < plane.pixels(); ++i) all.push_back(plane.cell(i));
    starts_.push_back(std::ssize(all));
  }
  for (const std::vector<Index>* cells : {&surface_.cells(), &surface_.spread()}) {
    all.insert(all.end(), cells->begin(), cells->end());
    starts_.push_back(std::ssize(all));
  }
  cells_ = std::make_shared<const CellList>(grid(), std::move(all));
  tissue_.assign(size(), 1);
  if (!result.job.inputs.contains(model::mask_name)) return;
  tissue_ = from_blocks(Reach::planes,
                        [](std::uint32_t, const Cells&) { return [](Index) { return 1.0; }; });
  std::fill(tissue_.begin() + starts_[planes_.size()], tissue_.end(), 1);
}

Values Samples::part(const Picture& picture, std::size_t number) const {
  return {picture.begin() + starts_[number], picture.begin() + starts_[number + 1]};
}

Picture Samples::from_blocks(
    Reach reach, const std::function<CellValue(std::uint32_t, const Cells&)>& open) const {
  const model::Problem& problem = result_.job.problem;
  const Partition partition = problem.partition();
  const std::size_t count = reach == Reach::all ? size() : first_of(planes_.size());
  std::vector<std::vector<std::size_t>> samples(partition.blocks().size());
  BlockId block = 0;
  Box box;  // That block's. Most samples lie beside the one before them.
  for (std::size_t i = 0; i < count; ++i) {
    if (!box.contains(cell(i))) {
      block = partition.block_at(partition.place_of(cell(i)));
      box = partition.box(block);
    }
    samples[block].push_back(i);
  }
  Picture picture(size(), NAN);
  parallel_for(problem.blocks.size(), threads_, [&](std::size_t place) {
    const std::vector<std::size_t>& own = samples[problem.blocks[place].id];
    if (own.empty()) return;
    const Cells cells = result_cells(result_, place);
    const CellValue value = open(place, cells);
    for (const std::size_t i : own) {
      if (cells.simulated(cell(i))) picture[i] = value(cell(i));
    }
  });
  return picture;
}

Picture Samples::around(const Canvas& canvas, const CellValue& value) const {
  // In the file's order, since one plane may touch every page of it.
  const int axis = canvas.axes_in_order(grid())[2];
  Picture picture(size(), NAN);
  std::size_t turn = 0;
  for (int level = 0; level < grid().shape[axis]; ++level) {
    for (const std::uint32_t i : cells_->in_plane(axis, level)) {
      if (tissue_[i] != 1) continue;
      if (turn++ % most_pixels_across == 0) trim_mappings();
      picture[i] = value(cell(i));
    }
  }
  return picture;
}

Picture Samples::of_output(const Canvas& canvas) const {
  if (!canvas.excerpt) return around(canvas, [&](Index at) { return canvas[at]; });
  Picture picture = canvas.excerpt->values;
  for (std::size_t i = 0; i < size(); ++i) {
    if (tissue_[i] != 1) picture[i] = NAN;
  }
  return picture;
}

Picture Samples::of_input(const std::string& name, Reach reach) const {
  return from_blocks(
      is_very_large(grid()) ? Reach::planes : reach, [&](std::uint32_t place, const Cells& cells) {
        return [&cells, values = owned_values(result_.input(name, place), cells, name)](
                   Index cell) { return values[cells.owned_index(cell)]; };
      });
}

}  // namespace adhex::formats
