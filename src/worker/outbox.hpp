// Gathers the ghosts of a node's blocks, so that each peer gets those of a round in one packet. On
// a small machine a packet costs as much as 24 KB do, and most messages are far shorter.
//
// A message waits only while another block here is *due*: it has all its ghosts, and will next send
// the same exchange, or an earlier one, to the same peer. A block that is due needs nothing but a
// thread, and the end of its task lets go of what has waited for it. So nothing waits for ever.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "halo/message.hpp"
#include "protocol/orders.hpp"

namespace adhex::worker {

/// Any thread may call it.
class Outbox {
 public:
  /// An exchange's lane and its place there.
  using Turn = std::pair<std::size_t, std::uint64_t>;

  /// What it knows of a block. It belongs to whoever has the block.
  class Sender {
    friend Outbox;
    std::vector<std::uint32_t> peers_;  ///< All that it has sent to, in order.
    std::optional<Turn> due_;
  };

  explicit Outbox(const Setup& setup);

  /// The block is about to get a task, which is likely to end with this exchange.
  void expect(Sender& sender, Turn turn);
  /// At the end of each of the block's tasks. Returns those of all blocks that leave now.
  std::vector<halo::Message> pass(Sender& sender, std::vector<halo::Message> messages, std::optional<Turn> next);

 private:
  struct Peer {
    std::vector<halo::Message> held;
    std::size_t bytes = 0;
  };
  bool may_wait(const Peer& peer) const;
  std::uint32_t key_of(BlockId target) const;

  std::vector<std::uint32_t> node_of_;  ///< By id.
  std::mutex mutex_;
  std::map<std::uint32_t, Peer> peers_;
  std::map<std::uint32_t, std::multiset<Turn>> due_;
};

}  // namespace adhex::worker
