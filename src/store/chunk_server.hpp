// Serves chunks of pieces to other nodes. A piece is read and checked once for a whole transfer.
#pragma once

#include <map>

#include "store/local_copies.hpp"
#include "store/requests.hpp"

namespace adhex::store {

class ChunkServer {
 public:
  ChunkServer(Host& host, LocalCopies& local);

  /// Serves `copy` from memory while the returned handle lives, so that a piece goes to the local
  /// disk and to a peer at once.
  std::shared_ptr<const Copy> pin(const PieceId& id, const Copy& copy);
  void serve(const Read& read, std::function<void(Read::Reply)> respond);

 private:
  struct Open {
    std::weak_ptr<const Copy> copy;
    std::shared_ptr<const Copy> from_disk;  ///< Keeps `copy` until it is all sent, or idle.
    Duration used_at{};
    std::vector<std::pair<Read, std::function<void(Read::Reply)>>> waiting;
  };
  void loaded(const PieceId& id, const std::optional<Copy>& copy);
  Read::Reply next_chunk(Open& open, const Read& read);
  void close_idle();

  Host& host_;
  LocalCopies& local_;
  std::map<PieceId, Open> open_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
