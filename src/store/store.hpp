// Pieces on the disks of several machines. Used on the event thread.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "protocol/vouchers.hpp"

namespace adhex::store {

enum class Worth : std::uint8_t {
  recomputable,  ///< A checkpoint: two copies.
  precious,      ///< An input, a fit's state or a result: a third too, in the background.
};

struct Fetched {
  enum class Status : std::uint8_t {
    found,
    unreachable,  ///< No node that answers has it, but a silent one may.
    lost,         ///< Every member says that it has no sound copy.
  };
  Status status = Status::unreachable;
  Bytes bytes;
};

struct PutError {
  enum class Kind : std::uint8_t {
    other,
    lacks_room,           ///< It would fail on any node, since the disks are full or fail.
    lacks_room_for_good,  ///< The same, where removing pieces would not help.
    cut_off,              ///< Several members that are up don't answer this node.
    name_is_barred,       ///< A disk will never take the piece under this name.
  };
  Kind kind = Kind::other;
  std::string reason;  ///< In words for the user.
};
struct Put {
  std::optional<PutError> error;
  VoucherPair vouchers{};
};
using PutDone = std::function<void(const Put&)>;

/// What a lookup has found of some pieces.
struct Counted {
  std::size_t fewest = 0;  ///< 2 if all are on two machines, or else the copies of one that is not.
  VoucherList vouchers;    ///< For each piece. The pair is empty unless two were found.
};

class Pieces {
 public:
  virtual ~Pieces() = default;

  /// `done` gets no error once the piece is synced on two machines (on one, in a cluster that has
  /// never had two). If that can't be done in a few seconds, it gets one, and the caller may try
  /// again. `sum` is the checksum() of `bytes`.
  virtual void put(const PieceId& id, Bytes bytes, const Hash& sum, Worth worth, PutDone done) = 0;

  /// Finds a copy that passes its checksum. It never waits long for a silent node.
  virtual void get(const PieceId& id, std::function<void(Fetched)> done) = 0;
};

}  // namespace adhex::store
