// The memory and the disk space that an epoch's nodes have for a schedule.
#pragma once

#include "protocol/assignment.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::saves {

struct Room {
  schedule::Limits limits;
  /// What fits these still fits once the other nodes have taken over any one's blocks.
  schedule::Limits after_a_loss;
  std::uint64_t largest_state = 0;  ///< The bytes of one checkpoint, on the node that has most.
};

/// If a checkpoint takes `size` of a dense one's bytes. Throws a refusal, with the numbers, if some
/// node's blocks can't fit its memory.
Room room_of(const Assignment& assignment, bool saves, double size = 1);

}  // namespace adhex::saves
