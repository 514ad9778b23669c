// What a node says about a stretch of its time. A job's timeline is made of these.
#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/fields.hpp"

namespace adhex {

/// The first figures are parts of the time of a node's mean compute thread, in seconds. They do not
/// overlap, and add up to the length of the stretch. Stored timelines go by these numbers.
enum class Figure : std::uint8_t {
  // Processor time.
  kernel,
  packing,
  saving,  ///< Compressing checkpoints.
  other,   ///< Parameters, the loss and the optimiser.
  other_jobs,
  polling,  ///< Threads that share a block wait for each other without sleep.
  network,  ///< The event thread's own code: messages and TLS.
  sockets,  ///< The event thread's time in the system.
  disk,     ///< The disk threads, and the checksums of pieces.
  // Time that the node did not get.
  stolen,     ///< By the host of a virtual machine.
  preempted,  ///< A thread was ready, and another process had its core.
  stalled,    ///< The whole process stood still.
  silent,     ///< It had stopped reporting when its epoch ended.
  // Time with nothing to run.
  wait_transit,     ///< For ghosts that were on their way.
  wait_neighbours,  ///< For ghosts that another node had yet to send.
  wait_disk,        ///< For pieces to be read or written, on any node.
  wait_orders,      ///< For the other nodes to end the stage, and for the driver.
  idle,             ///< No block waited, but there were too few to use this thread.

  // The rest are no parts. These seconds overlap with them.
  event_thread,     ///< All its processor time, also on cores that no compute thread wanted.
  other_processes,  ///< What they and the system's interrupts used of the node's mean core.
  writing,          ///< For which a piece was on its way to the disks.
  // Counts, for the whole node.
  cell_steps,
  ghost_bytes,
  saved_bytes,
};
inline constexpr std::size_t part_count = static_cast<std::size_t>(Figure::event_thread);
inline constexpr std::size_t first_count = static_cast<std::size_t>(Figure::cell_steps);
inline constexpr std::size_t figure_count = static_cast<std::size_t>(Figure::saved_bytes) + 1;

/// Nodes, each with the seconds of Figure::wait_neighbours that were spent waiting for it.
using Awaited = std::vector<std::pair<std::uint32_t, float>>;

/// It is sent once. If it is lost, the timeline has a gap.
struct TimeSample {
  std::uint32_t node = 0;  ///< Its place in the Placement, as in `awaited`.
  double from = 0;         ///< On the clock of the job's timeline.
  double to = 0;
  std::array<float, figure_count> figures{};
  Awaited awaited;  ///< Only the chief ones.
  ADHEX_FIELDS(node, from, to, figures, awaited)
};

}  // namespace adhex
