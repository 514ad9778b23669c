#include "formats/result/strips.hpp"

#include <algorithm>
#include <optional>

#include "formats/inputs/block_cells.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"

namespace adhex::formats {
namespace {

/// All four are in cells. A strip grows until it has stretches of the file of this length,
constexpr std::size_t long_stretch = std::size_t{1} << 15;
/// or else this size.
constexpr std::size_t largest_strip = std::size_t{1} << 23;
constexpr std::size_t most_in_strips = std::size_t{1} << 26;
/// It is put together in a core's cache.
constexpr std::size_t usual_slice = std::size_t{1} << 16;

/// How many blocks a strip has along each axis.
Index strip_shape(const Partition& partition, const Index& axes) {
  const Box block = partition.box(0);
  Index shape{1, 1, 1};
  std::size_t cells = block.size();
  std::size_t stretch = 1;
  for (const int axis : axes) {
    stretch *= block.extent(axis);
    const std::size_t wanted = std::min((long_stretch - 1) / stretch + 1, largest_strip / cells);
    shape[axis] = static_cast<int>(std::clamp<std::size_t>(wanted, 1, partition.counts[axis]));
    if (shape[axis] < partition.counts[axis]) break;
    cells *= shape[axis];
    stretch *= shape[axis];
  }
  return shape;
}

/// Calls visit(cell, count) for the parts of `box` that are in one piece in the array, in its
/// order.
void for_each_stretch(const Grid& grid, const Index& axes, const Box& box, const auto& visit) {
  Index firsts = box.shape();
  std::size_t count = 1;
  for (const int axis : axes) {
    count *= std::exchange(firsts[axis], 1);
    if (box.extent(axis) < grid.shape[axis]) break;
  }
  Box{{}, {firsts[axes[2]], firsts[axes[1]], 1}}.for_each([&](Index step) {
    Index cell = box.lo;
    cell[axes[2]] += step[0];
    cell[axes[1]] += step[1];
    visit(cell, count);
  });
}

/// A box of an array, packed in that array's order.
class Slice {
 public:
  Slice(const Grid& grid, const Canvas& array, int components, const Box& box, double outside)
      : grid_(grid),
        array_(array),
        axes_(array.axes_in_order(grid)),
        box_(box),
        per_cell_(array.component_stride == 1 ? components : 1),
        values_(box.size() * components, outside) {
    std::size_t stride = per_cell_;
    for (const int axis : axes_) strides_[axis] = std::exchange(stride, stride * box.extent(axis));
  }

  void take(int component, const Cells& cells, const Values& owned) {
    cells.for_each_run(cells.owned().intersect(box_), [&](const CellRun& run) {
      const double* from = &owned[cells.owned_index(run.first)];
      double* to = &values_[place_of(component, run.first)];
      if (strides_[2] == 1) {
        std::copy_n(from, run.count, to);
      } else {
        for (int i = 0; i < run.count; ++i) to[i * strides_[2]] = from[i];
      }
    });
  }

  void take_down(int component, Excerpt& excerpt) const {
    const CellList& cells = *excerpt.cells;
    for (int level = box_.lo[axes_[2]]; level < box_.hi[axes_[2]]; ++level) {
      for (const std::uint32_t i : cells.in_plane(axes_[2], level)) {
        if (box_.contains(cells[i])) excerpt.values[i] = values_[place_of(component, cells[i])];
      }
    }
  }

  void write() const {
    std::optional<FileWriter> file;
    if (array_.streamed_to) file.emplace(array_.streamed_to->path);
    std::span<const double> left = values_;
    for (std::size_t component = 0; !left.empty(); ++component) {
      for_each_stretch(grid_, axes_, box_, [&](const Index& cell, std::size_t count) {
        double* const to = &array_[cell] + component * array_.component_stride;
        const std::span<const double> stretch = left.first(count * per_cell_);
        left = left.subspan(stretch.size());
        if (file) {
          const char* const address = static_cast<const char*>(static_cast<const void*>(to));
          file->write(address - array_.mapping.get(), std::as_bytes(stretch));
        } else {
          std::ranges::copy(stretch, to);
        }
      });
    }
    if (file) file->close();
  }

 private:
  std::size_t place_of(int component, const Index& cell) const {
    const Index in = cell - box_.lo;
    return in[0] * strides_[0] + in[1] * strides_[1] + in[2] * strides_[2] +
           component * (per_cell_ > 1 ? 1 : box_.size());
  }

  const Grid& grid_;
  const Canvas& array_;
  Index axes_;
  Box box_;
  int per_cell_;  ///< The components that lie side by side.
  std::array<std::size_t, 3> strides_{};
  Values values_;
};

}  // namespace

Cells result_cells(const Result& result, std::uint32_t place) {
  const bool masked = result.job.inputs.contains(model::mask_name);
  return block_cells(result.job.problem, result.job.problem.blocks[place].id,
                     masked ? result.input(model::mask_name, place) : Bytes());
}

Strip::Strip(const Result& result, const Box& places, int threads)
    : grid_(result.job.problem.grid), threads_(threads) {
  const model::Problem& problem = result.job.problem;
  const Partition partition = problem.partition();
  box_ = {partition.box_at(places.lo).lo, partition.box_at(places.hi - Index{1, 1, 1}).hi};
  places.for_each([&](Index at) {
    const BlockId id = partition.block_at(at);
    const auto info = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
    if (info == problem.blocks.end() || info->id != id) return;
    const auto place = static_cast<std::uint32_t>(info - problem.blocks.begin());
    blocks_.push_back({blocks_.size(), place, result_cells(result, place)});
  });
}

void Strip::for_each_block(const std::function<void(const Block&)>& visit) const {
  parallel_for(blocks_.size(), threads_, [&](std::size_t number) { visit(blocks_[number]); });
}

Strip::Pieces Strip::pieces(const std::function<Values(const Block&)>& make) const {
  Pieces made(blocks_.size());
  for_each_block([&](const Block& block) { made[block.number] = make(block); });
  return made;
}

void Strip::paint(const std::vector<Component>& components, double outside) const {
  constexpr std::size_t cache_line = 8;  // A piece's cells follow each other along z.
  const Canvas& array = *components.front().canvas;
  const int axis = array.axes_in_order(grid_)[2];
  const std::size_t planes = box_.extent(axis);
  const std::size_t thickness =
      std::max(usual_slice * planes / box_.size(), axis == 2 ? cache_line : 1);
  std::unique_lock<std::mutex> turn;
  if (array.streamed_to) turn = std::unique_lock(array.streamed_to->turn);
  // One thread writes while others fill their slices, which is slow if the axes change their order.
  const int to_file = axis == 2 ? 4 : 2;
  parallel_for((planes - 1) / thickness + 1, turn ? to_file : threads_, [&](std::size_t number) {
    Box box = box_;
    box.lo[axis] += static_cast<int>(number * thickness);
    box.hi[axis] = std::min(box.lo[axis] + static_cast<int>(thickness), box.hi[axis]);
    paint_slice(components, outside, box);
  });
}

void Strip::paint_slice(const std::vector<Component>& components, double outside,
                        const Box& box) const {
  const auto count = static_cast<int>(components.size());
  Slice slice(grid_, *components.front().canvas, count, box, outside);
  for (int component = 0; component < count; ++component) {
    const auto [canvas, pieces] = components[component];
    for (const Block& block : blocks_) slice.take(component, block.cells, (*pieces)[block.number]);
    if (canvas->excerpt) slice.take_down(component, *canvas->excerpt);
  }
  try {
    slice.write();
  } catch (const Failure& failure) {
    throw Unwritable(failure.kind(), failure.what());
  }
}

void for_each_strip(const Result& result, const Canvas& like, int threads,
                    const std::function<void(const Strip&)>& visit) {
  const Partition partition = result.job.problem.partition();
  const Index axes = like.axes_in_order(partition.grid);
  const Index shape = strip_shape(partition, axes);
  std::vector<Box> strips;
  partition.blocks().for_each([&](Index at) {
    if (at[0] % shape[0] == 0 && at[1] % shape[1] == 0 && at[2] % shape[2] == 0)
      strips.push_back(Box{at, at + shape}.intersect(partition.blocks()));
  });
  std::ranges::stable_sort(strips, {}, [&](const Box& strip) { return strip.lo[axes[2]]; });

  const std::size_t all = threads_for(threads);
  const std::size_t cells = partition.box(0).size() * Box{{}, shape}.size();
  const std::size_t at_once =
      std::clamp<std::size_t>(most_in_strips / cells, 1, std::min(all, strips.size()));
  parallel_for(strips.size(), static_cast<int>(at_once), [&](std::size_t number) {
    trim_mappings();
    visit(Strip(result, strips[number], static_cast<int>((all - 1) / at_once + 1)));
  });
}

}  // namespace adhex::formats
