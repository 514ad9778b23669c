// A walk round a node's pieces, a bounded stretch at a time. Each lap goes on from where the last
// one stopped, so no piece is left out, however often laps are begun anew.
#pragma once

#include "store/local_copies.hpp"

namespace adhex::store {

class Lap {
 public:
  enum class Over : std::uint8_t { pieces, items, inputs };
  explicit Lap(LocalCopies& local, Over over = Over::pieces) : local_(local), over_(over) {}

  /// The lap ends once it is back where it stands now.
  void begin();
  void begin_after(const PieceId& id);
  bool is_open() const { return open_; }

  /// Returns whether to go on. It must not add or remove a piece.
  using Visit = std::function<bool(const PieceId&, LocalCopies::Entry&)>;
  /// Visits the next pieces, for a few milliseconds at most.
  void walk(const Visit& visit);

 private:
  LocalCopies& local_;
  Over over_;
  std::optional<PieceId> last_;  ///< Visited. None before the first piece.
  std::optional<PieceId> goal_;
  bool wraps_ = false;  ///< It has still to pass the last piece, and go on with the first.
  bool open_ = false;
};

}  // namespace adhex::store
