// Carries messages between this node's blocks and other nodes', over an unreliable network.
//
// A block that has waited asks its peers which of its messages they have sent, and asks for those
// again that did not come before the answer. So nothing is sent twice merely because a link is
// slow. A block is never more than one message ahead of a neighbour in a lane, so the last two that
// it sent on a link are enough to make up for the network. A message that keeps being sent in vain
// is a fault of its link, never of the job.
//
// A face that is sent again brings the edges and corners that were relayed with it. So a block asks
// those messages' sources only when it lacks nothing else.
#pragma once

#include <map>
#include <variant>

#include "protocol/orders.hpp"
#include "timeline/clocks.hpp"
#include "timeline/meter.hpp"
#include "worker/block_tasks.hpp"
#include "worker/relay.hpp"

namespace adhex::worker {

struct Delivery {
  std::vector<halo::Message> messages;
  ADHEX_FIELDS(messages)
};

struct Query {
  enum class Kind : std::uint8_t { which_were_sent, these_were_sent, send_again };
  Kind kind = Kind::which_were_sent;
  std::vector<halo::Name> names;
  ADHEX_FIELDS(kind, names)
};

/// What goes on Channel::ghosts.
struct GhostPacket {
  JobId job = 0;
  Epoch epoch = 0;
  std::variant<Delivery, Query> body;
  double sent = 0;  ///< On the clock of the job's timeline.
  ADHEX_FIELDS(job, epoch, body, sent)
};
Bytes encode_ghosts(const GhostPacket& packet);
GhostPacket decode_ghosts(const Bytes& bytes);

class Router {
 public:
  /// `setup`, `clock` and `tasks` must outlive it.
  Router(Host& host, JobId job, Epoch epoch, const Setup& setup, const timeline::JobClock& clock,
         BlockTasks& tasks);

  /// Opens the links to the nodes of the blocks that touch this node's. A first packet between two
  /// machines can take seconds, which then pass while the blocks load.
  void greet_neighbours();
  /// What leaves the node at the end of one of a block's tasks.
  void send(std::size_t block, BlockTasks::Outgoing outgoing);
  void hear(const NodeName& from, GhostPacket packet);

  /// Asks after overdue messages. Call it periodically.
  void chase();
  /// Adds the peers that have not answered, or whose messages never arrive.
  void add_to(Report& report) const;
  /// Adds how long blocks have waited for ghosts, and for whose.
  void add_to(timeline::Reading& reading);
  void forgive();

 private:
  struct Lane {
    std::map<Index, std::vector<halo::Message>> sent;  ///< By direction.
    Duration since{};

    void keep(const halo::Message& message);
    /// Null unless it was sent lately.
    const halo::Message* find_sent(const halo::Name& name) const;
  };

  /// A message that a peer has sent, and that had not come when the peer first and last said so.
  struct Loss {
    halo::Name name;
    Duration first;
    Duration last;
  };
  struct Wait {
    Duration since;
    Duration answered;  ///< When a whole packet last came, or else as `since`.
  };

  std::size_t index_of(BlockId block) const { return sweep::index_of(setup_.job.problem, block); }
  std::uint32_t node_of(BlockId block) const {
    return setup_.placement.node_of_block[index_of(block)];
  }
  bool is_block(BlockId id) const { return index_of(id) < setup_.placement.node_of_block.size(); }
  bool is_relayed(const halo::Name& name) const;
  void pass_on(halo::Message message, Departures& departures);
  void send(Departures departures);
  void deliver(halo::Message message, double sent);
  /// Null unless the block is here, and has sent to another node.
  Lane* find_lane(BlockId block, const halo::Name& name);
  void send(const NodeName& to, std::variant<Delivery, Query> body);
  void answer(const NodeName& from, const Query& query);

  Host& host_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  std::uint32_t here_;  ///< This node's place in the placement.
  const timeline::JobClock& clock_;
  BlockTasks& tasks_;
  std::optional<Relay> relay_;
  Duration began_ = host_.now();
  std::map<std::size_t, std::array<Lane, halo::lanes>> blocks_;
  std::map<NodeName, Wait> overdue_;  ///< The peers that blocks are waiting for.
  std::map<NodeName, Loss> losses_;   ///< The oldest of each peer.
  std::uint64_t bytes_sent_ = 0;
  // Seconds that blocks have waited: for ghosts that were on their way, and before, for each node.
  double in_transit_ = 0;
  std::map<std::uint32_t, double> for_node_;
};

}  // namespace adhex::worker
