// Where a piece's copies belong. Nothing records that: it follows from the piece's id and the view.
//
// The members stand in a ring, in the order of their names' hashes. An item's piece starts at its
// home, an input at the member that wins a rendezvous hash of its content, and each goes on round
// the ring. So every node takes about as many copies as it makes, and talks to few peers. The
// pieces of a saved step take turns among their home's next few members, so that several links and
// disks share the burst of a save, and of a recovery. A large cluster's leader has no time for
// those bursts, so it comes last for other nodes' saved steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/piece.hpp"
#include "protocol/zones.hpp"

namespace adhex {

class Ring {
 public:
  explicit Ring(std::shared_ptr<const View> view);

  const View& view() const { return *view_; }
  const Zones& zones() const { return zones_; }
  std::size_t size() const { return places_.size(); }
  /// Null if there is none of this name.
  const Member* find(const NodeName& name) const;
  /// Whether it is a member, and not taken for down.
  bool answers(const NodeName& name) const;
  /// The leader's place in the ring, if the cluster is large.
  std::optional<std::size_t> spared() const { return spared_; }

  /// The members as a piece prefers them, whatever their states.
  class Order {
   public:
    Order(const Ring& ring, const PieceId& id);
    /// `step` is less than the ring's size.
    const Member& operator[](std::size_t step) const;

   private:
    const Ring& ring_;
    std::size_t start_;
    std::size_t turn_ = 0;
    std::size_t skipped_ = 0;  ///< How far round the ring the spared member is, if that is not 0.
  };

  /// The first `count` members in the piece's order that hold copies and are on distinct machines,
  /// or as many as there are. No zone gets a second before each has one. They point into the view.
  std::vector<const Member*> holders(const PieceId& id, std::size_t count) const;

 private:
  struct Place {
    std::uint64_t key;
    const Member* member;
  };
  std::shared_ptr<const View> view_;
  Zones zones_;
  std::vector<Place> places_;
  std::optional<std::size_t> spared_;
};

/// A checksum of all that decides where copies belong, and which of them count. It is never 0.
/// It stays the same while a member that takes no copies comes and goes.
std::uint64_t layout(const std::vector<Member>& members);

}  // namespace adhex
