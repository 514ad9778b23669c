// One lane of one block: the parcels that it has sent and received, by place, and the trade that it
// is waiting for. The first parcel to come for a place and direction counts.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "sweep/requests.hpp"

namespace adhex::worker {

/// Parcels, by their place and direction.
class Rack {
 public:
  /// Does nothing if there is one already.
  void add(halo::Parcel parcel);
  const halo::Parcel* find(std::uint64_t place, Index direction) const;
  std::size_t count(std::uint64_t place) const;

  /// Removes those with first <= place < end.
  void erase(std::uint64_t first, std::uint64_t end);
  std::size_t places() const { return parcels_.size(); }
  std::uint64_t first_place() const { return parcels_.begin()->first; }
  std::uint64_t bytes() const { return bytes_; }

 private:
  std::map<std::uint64_t, std::vector<halo::Parcel>> parcels_;
  std::uint64_t bytes_ = 0;
};

class Mailbox {
 public:
  /// The trade must stay in place until it is complete. With `keep`, what it receives is kept.
  void open(sweep::Trade& trade, bool keep);
  void accept(halo::Parcel parcel);
  /// A companion's parcels come once each and in order, and may repeat a place.
  void accept_from_companion(halo::Parcel parcel);
  /// Fills the open trade if all that it needs has come, and says whether it did.
  bool complete();

  /// Null if none is open.
  const sweep::Trade* trade() const { return trade_; }
  /// What the open trade still needs, but for its companions' parcels.
  std::vector<halo::Name> missing() const;
  bool lacks(const halo::Name& name) const;

  Rack sent;
  Rack received;

 private:
  /// The names of the chapter's earlier parcels on a link of the open trade.
  std::vector<halo::Name> earlier(std::size_t link) const;
  void fill_earlier();
  halo::Parcel take(const halo::Name& name);

  std::map<Index, std::list<halo::Parcel>> from_companions_;  ///< By direction; none is empty.
  sweep::Trade* trade_ = nullptr;
  bool keep_ = false;
  std::uint64_t first_wanted_ = 0;
};

/// The name of the same link's parcel at another place. Only its sender can tell its step.
inline halo::Name at_place(halo::Name name, std::uint64_t place) {
  name.occasion.place = place;
  return name;
}

}  // namespace adhex::worker
