#include "formats/report/surface.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <map>

#include "formats/parallel.hpp"
#include "protocol/limits.hpp"

namespace adhex::formats {
namespace {

/// On the grid's own walls. A heart has about one and a half times as many.
constexpr double wanted_faces = 28'000;
constexpr std::size_t most_spread = 20'000;
constexpr Box corners{{0, 0, 0}, {2, 2, 2}};

/// Each voxel with its tissue cell that is nearest to its middle.
class Voxels {
 public:
  Voxels(const Result& result, double width, int threads) : grid_(result.job.problem.grid) {
    for (int axis = 0; axis < 3; ++axis) {
      stride_[axis] = static_cast<int>(
          std::clamp<double>(std::round(width / grid_.spacing[axis]), 1, grid_.shape[axis]));
      box_.hi[axis] = (grid_.shape[axis] + stride_[axis] - 1) / stride_[axis];
    }
    ranks_.assign(box_.size(), empty);
    if (!result.job.inputs.contains(model::mask_name)) {
      box_.for_each([&](Index voxel) { offer(voxel, middle(voxel)); });
      return;
    }
    parallel_for(result.job.problem.blocks.size(), threads, [&](std::size_t place) {
      const Cells cells = result_cells(result, place);
      cells.for_each_run(cells.owned(), [&](const CellRun& run) { offer(run); });
    });
  }

  const Box& box() const { return box_; }
  double width(int axis) const { return stride_[axis] * grid_.spacing[axis]; }
  bool has_tissue(Index voxel) const {
    return box_.contains(voxel) && ranks_[box_.index(voxel)] != empty;
  }
  Index cell(Index voxel) const {
    return grid_.box().cell(ranks_[box_.index(voxel)] % (std::uint64_t{1} << index_bits));
  }
  Index middle(Index voxel) const {
    for (int axis = 0; axis < 3; ++axis) {
      const int first = voxel[axis] * stride_[axis];
      voxel[axis] = first + std::min(stride_[axis], grid_.shape[axis] - first) / 2;
    }
    return voxel;
  }

  /// Those with tissue on some of their sides and none on others.
  std::vector<Index> vertices() const {
    std::vector<Index> found;
    Box{{}, box_.hi + corners.hi - Index{1, 1, 1}}.for_each([&](Index vertex) {
      int filled = 0;
      corners.for_each([&](Index corner) { filled += has_tissue(vertex - corner) ? 1 : 0; });
      if (filled % 8 != 0) found.push_back(vertex);
    });
    return found;
  }

 private:
  static constexpr std::uint64_t empty = -1;
  static constexpr int index_bits = 44;
  static_assert(limits::cells <= std::uint64_t{1} << index_bits);

  void offer(const CellRun& run) {
    const int last = run.first[2] + run.count - 1;
    Index voxel{run.first[0] / stride_[0], run.first[1] / stride_[1], run.first[2] / stride_[2]};
    for (; voxel[2] <= last / stride_[2]; ++voxel[2]) {
      offer(voxel, {run.first[0], run.first[1], std::clamp(middle(voxel)[2], run.first[2], last)});
    }
  }

  /// The least rank wins, in whatever order the threads offer them.
  void offer(Index voxel, Index cell) {
    const Index off = cell - middle(voxel);
    const std::uint64_t far = std::abs(off[0]) + std::abs(off[1]) + std::abs(off[2]);
    const std::uint64_t rank =
        std::min<std::uint64_t>(far, 1U << 19U) << index_bits | grid_.box().index(cell);
    const std::atomic_ref best(ranks_[box_.index(voxel)]);
    for (std::uint64_t seen = best; rank < seen && !best.compare_exchange_weak(seen, rank);) {
    }
  }

  Grid grid_;
  Index stride_{};
  Box box_;
  std::vector<std::uint64_t> ranks_;
};

Voxels fitting_voxels(const Result& result, int threads) {
  const Grid& grid = result.job.problem.grid;
  const auto side = [&](int axis) { return grid.shape[axis] * grid.spacing[axis]; };
  double width =
      std::sqrt(2 * (side(0) * side(1) + side(1) * side(2) + side(2) * side(0)) / wanted_faces);
  for (;; width *= 1.3) {
    Voxels voxels(result, width, threads);
    if (voxels.vertices().size() <= Surface::most_vertices) return voxels;
  }
}

std::vector<Index> spread_cells(const Voxels& voxels) {
  std::vector<Index> all;
  voxels.box().for_each([&](Index voxel) {
    if (voxels.has_tissue(voxel) && voxels.cell(voxel) == voxels.middle(voxel)) {
      all.push_back(voxels.cell(voxel));
    }
  });
  std::vector<Index> some(std::min(all.size(), most_spread));
  for (std::size_t i = 0; i < some.size(); ++i) some[i] = all[i * all.size() / some.size()];
  return some;
}

Index along(int axis) {
  Index step{};
  step[axis % 3] = 1;
  return step;
}

std::vector<Surface::Quad> faces(const Voxels& voxels, const std::vector<Index>& vertices) {
  const auto number = [&](Index vertex) {
    return static_cast<std::uint16_t>(std::ranges::lower_bound(vertices, vertex) -
                                      vertices.begin());
  };
  std::vector<Surface::Quad> quads;
  for (const Index& at : vertices) {
    for (int axis = 0; axis < 3; ++axis) {
      if (voxels.has_tissue(at) == voxels.has_tissue(at - along(axis))) continue;
      Index first = along(axis + 1);
      Index second = along(axis + 2);
      if (voxels.has_tissue(at)) std::swap(first, second);
      quads.push_back(
          {number(at), number(at + first), number(at + first + second), number(at + second)});
    }
  }
  return quads;
}

}  // namespace

Surface::Surface(const Result& result, int threads) {
  const Voxels voxels = fitting_voxels(result, threads);
  spread_ = spread_cells(voxels);
  if (std::ranges::min(result.job.problem.grid.shape) == 1) return;
  detail_ = std::max({voxels.width(0), voxels.width(1), voxels.width(2)});
  const std::vector<Index> vertices = voxels.vertices();
  quads_ = faces(voxels, vertices);
  std::map<Index, std::uint32_t> places;
  for (const Index& vertex : vertices) {
    std::vector<std::uint32_t>& around = around_.emplace_back();
    corners.for_each([&](Index corner) {
      if (!voxels.has_tissue(vertex - corner)) return;
      const auto [place, fresh] = places.try_emplace(vertex - corner, cells_.size());
      if (fresh) cells_.push_back(voxels.cell(vertex - corner));
      around.push_back(place->second);
    });
  }
}

Values Surface::at_vertices(const Values& values) const {
  Values means;
  for (const std::vector<std::uint32_t>& around : around_) {
    double sum = 0;
    double count = 0;
    for (const std::uint32_t place : around) {
      if (!std::isfinite(values[place])) continue;
      sum += values[place];
      ++count;
    }
    means.push_back(count > 0 ? sum / count : NAN);
  }
  return means;
}

}  // namespace adhex::formats
