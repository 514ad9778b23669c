// Pulls pieces from other nodes. Only a few chunks are in flight from each, and a piece that has
// begun goes before those that have not, so both the links' queues and the memory stay bounded.
#pragma once

#include <deque>
#include <map>

#include "store/local_copies.hpp"
#include "store/peers.hpp"

namespace adhex::store {

class Downloads {
 public:
  Downloads(Host& host, Peers& peers) : host_(host), peers_(peers) {}

  /// `done` runs later, with a sound copy, or nothing if the node has none or fell silent.
  /// A piece that no block waits for is pulled `gently`, with no more chunks under way than keep
  /// the link busy. Ghosts queue behind those in the network, whichever node they are for.
  void pull(const NodeName& from, const PieceId& id, Loaded done, bool gently = false);

 private:
  struct Download {
    PieceId id;
    Loaded done;  ///< Empty once it has ended.
    bool is_gentle = false;
    std::vector<Bytes> chunks;
    std::size_t received = 0;
  };
  struct Wanted {
    std::shared_ptr<Download> download;
    std::size_t chunk;
  };
  struct Source {
    std::deque<Wanted> queue;
    int in_flight = 0;
    Duration quickest = Duration::max();  ///< Of its answers.

    int most_in_flight() const;
  };
  void request_chunks(const NodeName& from);
  void receive(const NodeName& from, const Wanted& wanted, const std::optional<Read::Reply>& reply);
  void keep(Source& source, const Wanted& wanted, const Read::Reply& reply);
  static void give_up(Download& download);

  Host& host_;
  Peers& peers_;
  std::map<NodeName, Source> sources_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
