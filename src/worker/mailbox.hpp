// One lane of one block: the messages that have come, and the transfer that they are for.
#pragma once

#include <vector>

#include "sweep/requests.hpp"

namespace adhex::worker {

class alignas(64) Mailbox {
 public:
  /// The transfer must stay in place until it is collected.
  void open(sweep::Transfer& transfer);
  /// Whether a message of this name has yet to come. The first for a place and direction counts.
  bool lacks(const halo::Name& name) const;
  /// One that it lacks.
  void accept(halo::Message&& message);
  /// Whether no open transfer needs more.
  bool complete() const { return transfer_ == nullptr || arrived_ >= wanted_; }
  /// Fills and closes the open transfer, if there is one. It must be complete.
  void collect();

  /// The open transfer's.
  std::uint64_t place() const { return place_; }
  /// What the open transfer still needs.
  std::vector<halo::Name> missing() const;

 private:
  using Key = std::pair<std::uint64_t, Index>;
  static Key key_of(const halo::Name& name) { return {name.occasion.place, name.direction}; }

  std::vector<halo::Message> received_;  ///< For the open transfer, and for later ones.
  /// Theirs, sorted: deep ghosts on short periodic axes make thousands of links.
  std::vector<Key> keys_;
  sweep::Transfer* transfer_ = nullptr;
  std::uint64_t place_ = 0;  ///< The open transfer's, or else the first that is still wanted.
  std::size_t wanted_ = 0;
  std::size_t arrived_ = 0;
};

}  // namespace adhex::worker
