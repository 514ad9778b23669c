// Each of a set of points' nearest others.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "grid/box.hpp"

namespace adhex::fit {

inline constexpr std::size_t neighbour_count = 8;
using Neighbours = std::array<std::uint32_t, neighbour_count>;

/// Of two that are equally near, the earlier is taken. There must be over neighbour_count points.
std::vector<Neighbours> nearest_neighbours(const std::vector<Point>& points);

}  // namespace adhex::fit
