// Finds copies. It tries the local disk, then the nodes where the piece belongs, and at last asks
// every member, since a copy may be anywhere after faults. A slow source comes last. Neither it
// nor a silent one is waited for while there is another.
//
// A piece is lost only if a second broadcast fails too, of the members that the leader names at
// that moment. This node's own view may lack the holders, and a moving copy can escape one
// broadcast.
#pragma once

#include <map>
#include <set>

#include "protocol/ring.hpp"
#include "store/downloads.hpp"
#include "store/node_store.hpp"

namespace adhex::store {

/// The most copies that a piece should have.
inline constexpr std::size_t likely_holders = 3;

class Finder {
 public:
  Finder(Host& host, LocalCopies& local, Peers& peers, Downloads& downloads, const Ring& ring,
         FetchView fetch_view)
      : host_(host),
        local_(local),
        peers_(peers),
        downloads_(downloads),
        ring_(ring),
        fetch_view_(std::move(fetch_view)) {}

  /// The copy is empty unless it was found.
  using Found = std::function<void(Fetched::Status, const Copy&)>;
  void find(const PieceId& id, Found done);

 private:
  struct Search {
    PieceId id;
    std::vector<Found> waiting;  ///< Empty once it has ended.
    std::deque<NodeName> sources;
    std::multiset<NodeName> pulling;
    int broadcasts = 0;
    std::size_t unanswered = 0;
    bool asked_near = false;
    bool asked_leader = false;
    bool in_doubt = false;  ///< Whether a member may have a copy that could not be had.
  };
  using Shared = std::shared_ptr<Search>;
  void advance(const Shared& search);
  void pull_next(const Shared& search);
  bool is_slow(const NodeName& node) const;
  void look_for_slowness(const std::weak_ptr<Search>& search);
  void ask_near(const Shared& search);
  void broadcast(const Shared& search, const View& view);
  void ask_leader_to_obtain(const Shared& search, const NodeName& silent);
  void finish(const Shared& search, Fetched::Status status, const Copy& copy = {});

  Host& host_;
  LocalCopies& local_;
  Peers& peers_;
  Downloads& downloads_;
  const Ring& ring_;
  FetchView fetch_view_;
  std::map<PieceId, Shared> searches_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
