// The memory and the disk space that an epoch's nodes have for a schedule.
#pragma once

#include "protocol/assignment.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::saves {

/// Fewer checkpoints than this would cost more than any crash, so they are planned even if the
/// disks can't take them. Nothing is saved then.
inline constexpr std::uint64_t fewest_checkpoints = 4;

struct Room {
  schedule::Limits limits;
  /// What fits these still fits once the other nodes have taken over any one's blocks.
  schedule::Limits after_a_loss;
  std::vector<schedule::Budget> budgets;  ///< Those of `limits`, before their savings.
  std::uint64_t largest_state = 0;  ///< The bytes of one checkpoint, on the node that has most.
};

/// With `by_the_band` it counts on tiles sleeping. Throws a refusal, with the numbers, if some
/// node's blocks can't fit its memory.
Room room_of(const Assignment& assignment, bool saves, bool by_the_band = false);

}  // namespace adhex::saves
