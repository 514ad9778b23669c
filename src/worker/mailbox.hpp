// One lane of one block: the parcels that it has sent and received, and the trade that it is
// waiting for. The first parcel to come for a place and direction counts.
//
// A block is never more than one exchange ahead of a neighbour in a lane, so what it sent in its
// last two trades is enough to make up for the network.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "sweep/requests.hpp"

namespace adhex::worker {

class Mailbox {
 public:
  /// Keeps what the trade sends. It must stay in place until it is complete.
  void open(sweep::Trade& trade);
  void accept(halo::Parcel parcel);
  /// Fills the open trade if all that it needs has come, and says whether it did.
  bool complete();

  /// Null if none is open.
  const sweep::Trade* trade() const { return trade_; }
  /// What the open trade still needs.
  std::vector<halo::Name> missing() const;
  bool lacks(const halo::Name& name) const;
  /// Null unless it was sent lately.
  const halo::Parcel* find_sent(const halo::Name& name) const;

 private:
  std::array<std::vector<halo::Parcel>, 2> sent_;
  std::map<std::uint64_t, std::map<Index, halo::Parcel>> received_;  ///< By place and direction.
  sweep::Trade* trade_ = nullptr;
  std::uint64_t first_wanted_ = 0;
};

}  // namespace adhex::worker
