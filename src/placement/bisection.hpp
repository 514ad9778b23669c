// Weighted recursive bisection: deals blocks to nodes so that each node's blocks lie together.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "control/demand.hpp"

namespace adhex::placement {

/// A node's part of the work.
struct Quota {
  std::uint32_t node;
  double seconds;
};

/// Sets node_of_block for each of `blocks`, of which there are at least as many as quotas. Every
/// node gets a block, and about its quota. Cuts follow the planes between blocks wherever the
/// quotas allow, so counts that divide evenly give regular boxes.
void bisect(const control::Demand& demand, std::span<std::uint32_t> blocks,
            std::span<const Quota> quotas, std::vector<std::uint32_t>& node_of_block);

}  // namespace adhex::placement
