// One block's side of the ghost fill and of its transpose. Both walk the same links:
//
//   fill         send: read the edge                 receive: write the ghosts
//   scatter-add  send: take the ghosts, zero them    receive: add to the edge, in plan order
#pragma once

#include <span>
#include <stdexcept>
#include <vector>

#include "halo/message.hpp"
#include "halo/plan.hpp"

namespace adhex::halo {

/// What was computed can't be trusted: a tally or a recomputed state does not agree.
struct Unsound : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// What the plan expects a block to send and apply, and what its loops did.
struct Ledger {
  std::uint64_t expected_sent = 0;
  std::uint64_t expected_applied = 0;
  Tally sent;
  Tally applied;
  ADHEX_FIELDS(expected_sent, expected_applied, sent, applied)

  bool balanced() const { return sent.count == expected_sent && applied.count == expected_applied; }
};

/// An array that takes part in an exchange.
struct Array {
  double* values;
  /// If not, its ghosts are filled only to the shallow depth.
  bool deep = true;
};

class Exchange {
 public:
  /// Links to empty blocks, and links with no simulated cell on either side, are left out.
  /// Messages add `first_id` to the ids of the blocks that they name.
  Exchange(const Partition& partition, BlockId block, const Cells& cells, int shallow_depth,
           const Layout& layout, const std::function<bool(BlockId)>& has_cells,
           BlockId first_id = 0);

  /// One message for each link, in plan order.
  std::vector<Message> send(const Occasion& occasion, std::span<const Array> arrays,
                            Ledger& ledger) const;

  /// The names of the messages that receive() needs, in plan order.
  std::vector<Name> expected(const Occasion& occasion) const;

  /// Throws Unsound unless each message is the expected one, and what was applied from it is what
  /// its sender tallied.
  void receive(const Occasion& occasion, std::span<const Message> messages,
               std::span<const Array> arrays, Ledger& ledger) const;

  /// How many values receive() takes from a link.
  std::size_t incoming(std::size_t link, Pass pass, std::span<const Array> arrays) const;

 private:
  /// The routes through one box, for deep and for shallow arrays.
  struct Side {
    Route deep;
    Route shallow;
    const Route& of(const Array& array) const { return array.deep ? deep : shallow; }
    std::size_t size(std::span<const Array> arrays) const;
  };
  struct Routes {
    BlockId neighbour;
    Index direction;
    Side ghost;
    Side edge;
    const Side& outgoing(Pass pass) const { return transposed(pass) ? ghost : edge; }
    const Side& incoming(Pass pass) const { return transposed(pass) ? edge : ghost; }
  };

  Name name_from(const Routes& link, const Occasion& occasion) const {
    return {occasion, link.neighbour, block_, link.direction};
  }
  static Tally apply(const Routes& link, const Occasion& occasion, const Bytes& bytes,
                     std::span<const Array> arrays);

  BlockId block_;
  std::vector<Routes> links_;
};

}  // namespace adhex::halo
