// Gathers the ghosts of a node's blocks, so that a peer gets those of a round together. Most
// messages are short, and on a small machine a packet costs as much as 15 KB do.
//
// A message waits only while another block here is *due*: it has all its ghosts, and will next send
// the same exchange, or an earlier one, to the same peer. Such a block needs nothing but a thread,
// and the end of its task lets go of what has waited for it. So nothing waits for another node.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "halo/message.hpp"

namespace adhex::worker {

/// Any thread may call it.
class Outbox {
 public:
  /// An exchange's lane, and its place there.
  using Turn = std::pair<std::size_t, std::uint64_t>;

  /// What the outbox knows of a block. It belongs to whoever has the block.
  class Sender {
    friend Outbox;
    std::set<std::uint32_t> peers_;  ///< All that it has ever sent to.
    std::optional<Turn> due_;
  };

  /// So many bytes fill several packets, and had better travel while the other blocks compute.
  static constexpr std::size_t most_held = std::size_t{256} << 10;

  /// `node_of` has each block's node, by the block's id.
  explicit Outbox(std::vector<std::uint32_t> node_of) : node_of_(std::move(node_of)) {}

  /// The block is about to get a task, which is likely to end with this exchange.
  void expect(Sender& sender, Turn turn);
  /// Call it at the end of each of the block's tasks, with the messages for other nodes. Returns
  /// those of any blocks that leave now.
  std::vector<halo::Message> pass(Sender& sender, std::vector<halo::Message> messages);

 private:
  struct Peer {
    std::multiset<Turn> due;
    std::vector<halo::Message> held;
    std::set<Turn> turns;  ///< Of those.
    std::size_t bytes = 0;

    bool may_wait() const;
  };

  const std::vector<std::uint32_t> node_of_;
  std::mutex mutex_;
  std::map<std::uint32_t, Peer> peers_;
};

}  // namespace adhex::worker
