// Carries messages between blocks, on this node and off it, and makes up for an unreliable network.
//
// A block that has waited asks its peers which of its messages they have sent, and asks for those
// again that did not come before the answer. So nothing is sent twice merely because a link is
// slow.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <variant>

#include "protocol/orders.hpp"
#include "worker/mailbox.hpp"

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
  ADHEX_FIELDS(job, epoch, body)
};
Bytes encode_ghosts(const GhostPacket& packet);
GhostPacket decode_ghosts(const Bytes& bytes);

class Router {
 public:
  /// complete(block) is called to answer a block's Await. `setup` must outlive it.
  Router(Host& host, JobId job, Epoch epoch, const Setup& setup,
         std::function<void(std::size_t block)> complete);

  void await(std::size_t block, sweep::Await& await);
  void hear(const NodeName& from, GhostPacket packet);

  /// Asks after overdue messages. Call it periodically.
  void chase();
  /// Adds the peers that have not answered, or whose messages never arrive.
  void add_to(Report& report) const;
  void forgive();

 private:
  struct Lane {
    Mailbox mailbox;
    bool awaited = false;  ///< Whether the block can't go on without its transfer.
    Duration since{};
    int repeats = 0;
  };

  std::size_t index_of(BlockId block) const { return sweep::index_of(setup_.job.problem, block); }
  /// Null if the block is on another node.
  Lane* find_lane(BlockId block, const halo::Name& name);
  void start(std::size_t block, sweep::Transfer& transfer);
  void deliver(halo::Message message);
  void finish_transfer(std::size_t block, Lane& lane);
  void send(const NodeName& to, std::variant<Delivery, Query> body);
  void answer(const NodeName& from, const Query& query);

  Host& host_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  std::function<void(std::size_t)> complete_;
  std::map<std::size_t, std::array<Lane, halo::lanes>> blocks_;
  /// For each peer that blocks are waiting for, since when.
  std::map<NodeName, Duration> overdue_;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace adhex::worker
