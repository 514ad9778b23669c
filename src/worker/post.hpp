// Carries parcels between blocks, on this node and off it, and makes up for an unreliable network.
//
// A block is never more than one exchange ahead of a neighbour in a lane, so keeping the last two
// trades is enough to send again whatever can still be missed. A block that has waited asks its
// peers which of its parcels they have sent, and asks for those again that did not come before the
// answer. So nothing is sent twice merely because a link is slow.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <variant>

#include "protocol/orders.hpp"
#include "sweep/requests.hpp"

namespace adhex::worker {

struct Delivery {
  std::vector<halo::Parcel> parcels;
  ADHEX_FIELDS(parcels)
};

struct Query {
  enum class Kind : std::uint8_t { which_were_sent, these_were_sent, send_again };
  Kind kind = Kind::which_were_sent;
  std::vector<halo::Name> names;
  ADHEX_FIELDS(kind, names)
};

/// What goes on Channel::ghosts.
struct GhostMessage {
  JobId job = 0;
  Epoch epoch = 0;
  std::variant<Delivery, Query> body;
  ADHEX_FIELDS(job, epoch, body)
};
Bytes encode_ghosts(const GhostMessage& message);
GhostMessage decode_ghosts(const Bytes& bytes);

class Post {
 public:
  /// complete(block) is called to answer a block's Swap. `setup` must outlive it.
  Post(Host& host, JobId job, Epoch epoch, const Setup& setup,
       std::function<void(std::size_t block)> complete);

  void swap(std::size_t block, const sweep::Swap& swap);
  void hear(const NodeName& from, GhostMessage message);

  /// Asks after overdue parcels. Call it periodically.
  void chase();
  /// Adds the peers that have not answered, or whose parcels never arrive.
  void add_to(Report& report) const;
  void forgive();

 private:
  struct Mailbox {
    sweep::Trade* waiting = nullptr;
    bool awaited = false;  ///< Whether the block can't go on without that trade.
    std::size_t missing = 0;
    std::vector<bool> arrived;
    Duration since{};
    int repeats = 0;
    std::uint64_t next_place = 0;  ///< The first exchange that is not complete.
    std::vector<halo::Parcel> early;
    std::deque<std::vector<halo::Parcel>> sent;
  };

  std::optional<std::size_t> index_of(BlockId block) const;
  const NodeName& node_of(BlockId block) const { return setup_.placement.of(*index_of(block)); }
  Mailbox* mailbox_of(BlockId block, const halo::Occasion& occasion);
  void start(std::size_t block, sweep::Trade& trade);
  static std::optional<std::size_t> missing_link(const Mailbox& mailbox, const halo::Name& name);
  void deliver(halo::Parcel parcel);
  void dispatch(std::vector<halo::Parcel> parcels, Mailbox& from);
  void answer(const NodeName& from, const Query& query);
  const halo::Parcel* find_sent(const halo::Name& name);
  void send(const NodeName& to, std::variant<Delivery, Query> body);

  Host& host_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  std::function<void(std::size_t)> complete_;
  std::map<std::pair<std::size_t, std::size_t>, Mailbox> mailboxes_;  ///< By block and lane.
  /// For each peer that blocks are waiting for, since when.
  std::map<NodeName, Duration> overdue_;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace adhex::worker
