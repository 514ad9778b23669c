// Each of a set of points' nearest others.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "grid/box.hpp"

namespace adhex::fit {

inline constexpr std::size_t neighbour_count = 8;
using Neighbours = std::array<std::uint32_t, neighbour_count>;

/// Of two that are equally near, the earlier is taken. There must be over neighbour_count points.
/// With a `spacing`, they must be distinct cells of such a grid, in C order and within a small box.
/// That is ten times as fast.
std::vector<Neighbours> nearest_neighbours(const std::vector<Point>& points,
                                           const std::optional<Point>& spacing = {});

}  // namespace adhex::fit
