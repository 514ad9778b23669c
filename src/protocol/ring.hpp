// Where a piece's copies belong. Nothing records that: it follows from the piece's id and the view.
//
// The members stand in a ring, in the order of their names' hashes. An item's piece starts at its
// home, an input at the member that wins a rendezvous hash of its content, and each goes on round
// the ring. So every node takes the copies of about one other, and talks to few peers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/piece.hpp"
#include "protocol/view.hpp"

namespace adhex {

class Ring {
 public:
  explicit Ring(std::shared_ptr<const View> view);

  const View& view() const { return *view_; }
  std::size_t size() const { return places_.size(); }
  /// Null if there is none of this name.
  const Member* find(const NodeName& name) const;

  /// The piece prefers at(start), then at(start + 1), and so on, whatever their states.
  std::size_t start(const PieceId& id) const;
  const Member& at(std::size_t place) const { return *places_[place % size()].member; }

  /// The first `count` members in the piece's order that are up and on distinct machines, or as
  /// many as there are. They point into the view.
  std::vector<const Member*> holders(const PieceId& id, std::size_t count) const;

 private:
  struct Place {
    std::uint64_t key;
    const Member* member;
  };
  std::shared_ptr<const View> view_;
  std::vector<Place> places_;
};

}  // namespace adhex
