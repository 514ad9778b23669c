// Fetches this node's own copies again when they are found damaged, a few at a time.
//
// The other holders' surveys may not see the lack for a minute, so a piece counts in this node's
// shortfall, and is tried again, until it is safe, known to be lost, or garbage.
#pragma once

#include <set>

#include "store/holdings.hpp"
#include "store/local_copies.hpp"

namespace adhex::store {

class Mender {
 public:
  /// `done` hears whether the piece needs no further try.
  using Obtain = std::function<void(const PieceId&, std::function<void(bool settled)> done)>;
  Mender(Host& host, const LocalCopies& local, Obtain obtain, Callback changed)
      : host_(host), local_(local), obtain_(std::move(obtain)), changed_(std::move(changed)) {}

  void mend(const PieceId& id);
  void forget(const PieceId& id);
  std::size_t pieces() const { return lacking_.size(); }

  /// Adds pieces that a try has failed for. The disk may list them no more, so no review has them.
  void add_to(Holdings& review);
  void forget(const Holdings& garbage);

 private:
  void go_on();
  void end_try(const PieceId& id, bool settled);

  Host& host_;
  const LocalCopies& local_;
  Obtain obtain_;
  Callback changed_;
  std::set<PieceId> lacking_;
  // Of those.
  std::set<PieceId> waiting_;
  std::set<PieceId> unreviewed_;
  std::size_t under_way_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::store
