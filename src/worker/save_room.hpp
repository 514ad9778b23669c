// The memory of a job's saves on one node, from when a block packs one until it is written. Where a
// plan has no room for all blocks' saves at once, they take turns. None waits for a neighbour
// meanwhile, so every turn ends.
#pragma once

#include <deque>
#include <map>

#include "protocol/host.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::worker {

class SaveRoom {
 public:
  explicit SaveRoom(const schedule::Budget& budget) : saves_(budget.saves) {}

  /// Calls `pack` once the block's save has room, however large it may be.
  void ask(std::size_t block, Callback pack) {
    waiting_.emplace_back(block, std::move(pack));
    admit();
  }

  /// These pieces are all that is left to write of the block's save.
  void hold(std::size_t block, const auto& pieces) {
    std::uint64_t bytes = 0;
    for (const auto& piece : pieces) bytes += piece.bytes.size();
    set(block, bytes);
    admit();
  }

 private:
  void set(std::size_t block, std::uint64_t bytes) {
    taken_ += bytes - std::exchange(held_[block], bytes);
  }

  void admit() {
    while (!waiting_.empty() && taken_ <= saves_.beside_one) {
      const auto [block, pack] = std::move(waiting_.front());
      waiting_.pop_front();
      set(block, saves_.largest);
      pack();
    }
  }

  schedule::RoomForSaves saves_;
  std::map<std::size_t, std::uint64_t> held_;
  std::uint64_t taken_ = 0;
  std::deque<std::pair<std::size_t, Callback>> waiting_;
};

}  // namespace adhex::worker
