// Questions about many pieces at once. Each member is asked about a few at a time, and only about
// those that still lack copies.
#pragma once

#include "store/finder.hpp"

namespace adhex::store {

class InputFinder {
 public:
  /// `ring` follows the latest view.
  InputFinder(Host& host, Peers& peers, const Ring& ring)
      : host_(host), peers_(peers), ring_(ring) {}

  using Found = std::function<void(std::vector<Hash> missing)>;
  /// Finds which of `owner`'s inputs lack sound copies on enough machines. A call joins an open one
  /// for the same inputs, since the reads may outlast a caller's patience. It asks the members that
  /// a write would try first, and all of them if the same call has lately found some missing.
  void find_missing(const std::string& owner, const std::vector<Hash>& contents, Found done);

 private:
  void remember_miss(const Hash& key);

  Host& host_;
  Peers& peers_;
  const Ring& ring_;
  // By a checksum of the call.
  std::map<Hash, std::vector<Found>> open_;
  std::map<Hash, Duration> missed_at_;
};

/// Gives `found` if all the pieces are, or else the status of the first that is not. Only those
/// that no holder lists are searched for.
void find_lost_pieces(Peers& peers, const Ring& ring, Finder& finder,
                      const std::vector<PieceId>& pieces,
                      std::function<void(Fetched::Status)> done);

/// See NodeStore::count_copies().
void count_fewest_copies(Peers& peers, const Ring& ring, const std::vector<PieceId>& pieces,
                         bool thorough, std::function<void(const Counted&)> done);

}  // namespace adhex::store
