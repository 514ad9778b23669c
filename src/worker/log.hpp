// A block's mailboxes, and how long their parcels are kept.
//
// A block is never more than one exchange ahead of a neighbour in a lane, so the last two trades
// are enough to make up for the network. A logged lane keeps more, for a neighbour that replays:
// all that was sent since the last recorded save, and of a gradient's forward pass all that was
// sent and received, which also spares recomputation the network. Those lanes outlive the epoch.
#pragma once

#include <array>

#include "worker/mailbox.hpp"

namespace adhex::worker {

class Log {
 public:
  Mailbox& lane(std::size_t lane) { return lanes_[lane]; }
  const Mailbox& lane(std::size_t lane) const { return lanes_[lane]; }

  /// Empties the lanes that are not logged.
  void begin_epoch();
  /// Empties the logged ones.
  void clear();
  /// Opens the trade in its lane, and keeps what it sends.
  void open(sweep::Trade& trade);
  /// Forgets what no replay from the save at this place, or a later one, can need.
  void settle(std::uint64_t place, int rounds);

  /// Forgets the oldest of what only a replay could need, until `bytes` are enough.
  void trim_to(std::uint64_t bytes);
  /// The bytes of the forward pass, which trim_to() leaves alone while recomputation needs it.
  std::uint64_t forward_bytes() const;
  /// Stops keeping this beat's forward pass.
  void drop_forward();
  bool dropped() const { return dropped_; }

  /// The earliest place from which a neighbour can replay.
  std::uint64_t floor() const { return floor_; }

 private:
  Mailbox& forward() { return lanes_[halo::lane_of(halo::Pass::forward, true)]; }
  Mailbox& reverse() { return lanes_[halo::lane_of(halo::Pass::reverse, true)]; }
  void begin_beat(const sweep::Trade& first);

  std::array<Mailbox, halo::lanes> lanes_;
  std::uint64_t first_place_ = 0;  ///< Of the beat that is logged.
  std::uint64_t floor_ = 0;
  bool keeps_forward_ = false;
  bool dropped_ = false;
};

}  // namespace adhex::worker
