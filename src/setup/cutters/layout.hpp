// A job's blocks, and which of their cells are simulated.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "formats/inputs/block_cells.hpp"
#include "formats/inputs/field.hpp"
#include "model/equation.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Refuses a partition that the grid or the limits don't allow.
void check_partition(const Partition& partition);

/// A block's piece of the mask. Empty if it has no tissue.
Bytes cut_mask(const model::Problem& problem, BlockId id, const Field& mask);

/// Fills Problem::blocks, and gives each one's piece of the mask, empty if there is no mask. It
/// calls `grown` a few times as the list grows, and once it is whole.
std::vector<Bytes> find_blocks(model::Problem& problem, const std::optional<Field>& mask,
                               int threads, const std::function<void()>& grown);

}  // namespace adhex::setup
