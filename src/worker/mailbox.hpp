// One lane of one block: the messages that it has sent and received, and the transfer that it is
// waiting for. The first message to come for a place and direction counts.
//
// A block is never more than one exchange ahead of a neighbour in a lane, so what it sent in its
// last two transfers is enough to make up for the network.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "sweep/requests.hpp"

namespace adhex::worker {

class Mailbox {
 public:
  /// Keeps what the transfer sends. It must stay in place until it is complete.
  void open(sweep::Transfer& transfer);
  void accept(halo::Message message);
  /// Fills the open transfer if all that it needs has come, and says whether it did.
  bool complete();

  /// Null if none is open.
  const sweep::Transfer* transfer() const { return transfer_; }
  /// What the open transfer still needs.
  std::vector<halo::Name> missing() const;
  bool lacks(const halo::Name& name) const;
  /// Null unless it was sent lately.
  const halo::Message* find_sent(const halo::Name& name) const;

 private:
  std::array<std::vector<halo::Message>, 2> sent_;
  std::map<std::uint64_t, std::map<Index, halo::Message>> received_;  ///< By place and direction.
  sweep::Transfer* transfer_ = nullptr;
  std::uint64_t first_wanted_ = 0;
};

}  // namespace adhex::worker
