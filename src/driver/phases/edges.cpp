#include "driver/phases/edges.hpp"

namespace adhex::driver {
namespace {

/// Tissue that fills so much of its grid has the grid's shape.
constexpr double least_filled_share = 0.9;

const std::string wall_name = "edge.cells";

/// For each axis, counts the cells with which the tissue begins, and all cells.
sweep::Ops counting_of_walls(const Grid& grid) {
  sweep::Ops ops;
  for (int axis = 0; axis < 3; ++axis) {
    if (grid.thin(axis) || grid.periodic[axis]) {
      ops.emplace_back(fit::Combine{wall_name, {}, 1.0 / grid.shape[axis]});
    } else {
      Edge{axis, -1, grid.spacing[axis]}.add_within(1, wall_name, ops);
    }
    ops.emplace_back(fit::SumRegions{wall_name});
  }
  ops.emplace_back(fit::Drop{{wall_name}});
  return ops;
}

/// `walls` are the sums of counting_of_walls().
std::vector<Edge> edges_of(const Grid& grid, const Values& walls) {
  const double cells = walls[1];
  Point extent;  // The mean length of the tissue's stretches along each axis.
  for (std::size_t axis = 0; axis < 3; ++axis)
    extent[axis] = (cells / walls[2 * axis] - 1) * grid.spacing[axis];
  const auto is_long = [&](double length) {
    return length > 0 && length >= (2 - 1e-9) * std::ranges::min(extent);
  };
  const bool is_box = cells >= least_filled_share * static_cast<double>(grid.box().size());
  const bool is_flat = std::ranges::min(extent) == 0 || std::ranges::count_if(extent, is_long) == 2;
  std::vector<Edge> edges;
  for (int axis = 0; axis < 3; ++axis) {
    if (!(is_box || is_flat) || !is_long(extent[axis]) || grid.periodic[axis]) continue;
    const double length = std::max(extent[(axis + 1) % 3], extent[(axis + 2) % 3]);
    for (const int side : {-1, 1}) edges.push_back({axis, side, grid.spacing[axis], length});
  }
  return edges;
}

}  // namespace

Routine find_edges(const Fitted& fitted, std::vector<Edge>& edges) {
  Values walls;
  co_await fitted.fit.add_up(counting_of_walls(fitted.problem.grid), walls);
  edges = edges_of(fitted.problem.grid, walls);
}

}  // namespace adhex::driver
