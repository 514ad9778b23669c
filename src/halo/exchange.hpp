// One block's side of the ghost fill and of its transpose. Both walk the same links:
//
//   fill         send: read the edge                 receive: write the ghosts
//   scatter-add  send: take the ghosts, zero them    receive: add to the edge, in plan order
//
// With a mask both walk only a link's awake tiles.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "halo/field.hpp"
#include "halo/message.hpp"
#include "halo/plan.hpp"
#include "halo/unsound.hpp"

namespace adhex::halo {

class Stream;

/// What the plan expects a block to send and apply, and what its loops did.
struct Ledger {
  std::uint64_t expected_sent = 0;
  std::uint64_t expected_applied = 0;
  Tally sent;
  Tally applied;
  ADHEX_FIELDS(expected_sent, expected_applied, sent, applied)

  void add(const Ledger& other) {
    expected_sent += other.expected_sent;
    expected_applied += other.expected_applied;
    sent.add(other.sent);
    applied.add(other.applied);
  }
  bool balanced() const { return sent.count == expected_sent && applied.count == expected_applied; }
};

/// An array that takes part in an exchange.
struct Array {
  Field field;
  /// If not, its ghosts are filled only to the shallow depth.
  bool deep = true;
  double rest = 0;  ///< From which its departures count.
};

/// What one exchange copies.
struct Payload {
  std::vector<Array> arrays;
  Selection tiles;
};

/// What is done with the values that leave on one link.
struct Sending {
  Stream* stream = nullptr;  ///< Which codes them. With none they go as they are.
  bool on_lattices = false;  ///< Whether they have been rounded, or are to be.
  /// If there are any, a scatter-add rounds each part in turn, as Field::round() would with
  /// `exponent` less its weight.
  std::span<const std::int16_t> weights;
  int exponent = 0;
};

/// And with those that come.
struct Receiving {
  Stream* stream = nullptr;  ///< Which decodes them, if they are coded.
  /// If it is given, a fill appends each part's Field::departure().
  Values* departures = nullptr;
};

class Exchange {
 public:
  /// The id by which messages name a block of the partition. An empty block has none.
  using Address = std::function<std::optional<BlockId>(BlockId)>;

  /// Links to empty blocks are left out. So are links with no simulated cell on either side, unless
  /// it is `tiled`: see Route.
  Exchange(const Partition& partition, BlockId block, const Cells& cells, int shallow_depth,
           const Layout& layout, const Address& address, bool tiled = false);

  /// Links are numbered in plan order.
  std::size_t links() const { return links_.size(); }
  BlockId neighbour(std::size_t link) const { return links_[link].neighbour; }
  /// Whether no cell on either side of it is selected. Its two ends agree if their masks do.
  bool is_asleep(std::size_t link, const Selection& tiles) const {
    return links_[link].ghost.deep.empty(tiles) && links_[link].edge.deep.empty(tiles);
  }
  /// Its ghosts, awake or not.
  std::size_t cells(std::size_t link) const { return links_[link].ghost.deep.size(); }
  const Route& ghost_route(std::size_t link, const Array& array) const {
    return links_[link].ghost.of(array);
  }
  /// Those that a link's signals tell of.
  const Box& ghost_tiles(std::size_t link) const { return links_[link].ghost.tiles; }

  Name name_to(std::size_t link, const Occasion& occasion) const {
    return {occasion, block_, links_[link].neighbour, -links_[link].direction};
  }
  Name name_from(std::size_t link, const Occasion& occasion) const {
    return {occasion, links_[link].neighbour, block_, links_[link].direction};
  }

  /// Makes one message for each of `links`. signals(), if it is given, tells of a box of tiles.
  void send(const Occasion& occasion, std::span<const std::size_t> links, const Payload& payload,
            Ledger& ledger, std::vector<Message>& messages,
            const std::function<Bytes(const Box&)>& signals = {},
            const std::function<Sending(std::size_t link)>& sending = {}) const;

  /// A scatter-add must call it in plan order. Throws Unsound unless the message is the expected
  /// one, its sender had the same tiles awake, and what was applied from it is what its sender
  /// tallied.
  void receive(const Occasion& occasion, std::size_t link, const Message& message,
               const Payload& payload, Ledger& ledger, const Receiving& how = {}) const;

  /// What receive() takes from a link. The list lasts until the thread's next call of any Exchange.
  std::span<const Part> incoming(std::size_t link, Pass pass, const Payload& payload) const {
    return links_[link].incoming(pass).parts(payload);
  }

  /// Call it before receive(). A small block's turn comes when the cache has lost its links, and
  /// each would wait for its own few lines.
  void fetch_if_small(Pass pass, const Payload& payload) const;

  std::vector<const Route*> routes() const;

 private:
  /// The routes through one box, for deep and for shallow arrays.
  struct Side {
    Route deep;
    Route shallow;
    Box tiles;
    const Route& of(const Array& array) const { return array.deep ? deep : shallow; }
    std::size_t size(const Payload& payload) const;
    /// They last until the thread asks for others.
    std::span<const Part> parts(const Payload& payload) const;
    std::uint64_t mask_hash(const Name& name, const Payload& payload, const Bytes& signals) const;
  };
  struct Routes {
    BlockId neighbour;
    Index direction;
    Side ghost;
    Side edge;
    const Side& outgoing(Pass pass) const { return transposed(pass) ? ghost : edge; }
    const Side& incoming(Pass pass) const { return transposed(pass) ? edge : ghost; }
  };

  /// These two go through a message part by part, and ask where each part's values are.
  static Tally pack(const Routes& link, const Occasion& occasion, const Payload& payload,
                    const Sending& how, const auto& room_for, const auto& packed);
  static Tally apply(const Routes& link, const Occasion& occasion, const Payload& payload,
                     const Receiving& how, const auto& values_of);

  BlockId block_;
  std::vector<Routes> links_;
  std::size_t ghosts_ = 0;
};

}  // namespace adhex::halo
