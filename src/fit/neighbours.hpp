// Each of a set of points' nearest others.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "grid/box.hpp"
#include "model/residual.hpp"

namespace adhex::fit {

inline constexpr std::size_t neighbour_count = 8;
using Neighbours = std::array<std::uint32_t, neighbour_count>;

inline double squared_gap(const Point& a, const Point& b) {
  double square = 0;
  for (int axis = 0; axis < 3; ++axis) square += (a[axis] - b[axis]) * (a[axis] - b[axis]);
  return square;
}

/// The longest distance from a point to one of its neighbours, in mm.
double reach_of(const model::Residual& point, std::span<const model::Residual> points,
                const Neighbours& neighbours);

/// Weighted, of a point's neighbours.
double mean_residual(std::span<const model::Residual> points, const Neighbours& neighbours);

/// Of two that are equally near, the earlier is taken. There must be over neighbour_count points.
/// With a `spacing`, they must be distinct cells of such a grid, in C order and within a small box.
/// That is ten times as fast.
std::vector<Neighbours> nearest_neighbours(const std::vector<Point>& points,
                                           const std::optional<Point>& spacing = {});

}  // namespace adhex::fit
