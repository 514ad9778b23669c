// What the leader asks of a node, so that no piece passes through the leader or the client. An
// errand is safe to repeat. control::ArchiveOrder and control::ArchiveReply carry them, encoded.
#pragma once

#include <variant>
#include <vector>

#include "archive/entry.hpp"

namespace adhex::archive {

/// Either side gives an errand up once it has heard nothing of the other for this long.
inline constexpr Duration errand_silence = std::chrono::seconds(10);

/// Read these pieces from the store, and put them in the archive.
struct Pack {
  Stamp stamp;
  std::uint32_t packer = 0;
  std::vector<PieceId> pieces;
  ADHEX_FIELDS(stamp, packer, pieces)
};

/// Read these pieces from the archive, check them, and put them in the store.
struct Unpack {
  struct Piece {
    PieceId id;
    Stamp stamp;
    Extent extent;
    ADHEX_FIELDS(id, stamp, extent)
  };
  std::vector<Piece> pieces;
  bool only_checks = false;  ///< Nothing is stored.
  ADHEX_FIELDS(pieces, only_checks)
};

struct Errand {
  std::string location;
  std::string key;
  std::variant<Pack, Unpack> work;
  ADHEX_FIELDS(location, key, work)
};

struct ErrandResult {
  std::optional<ArchiveError> error;
  std::vector<Extent> packed;  ///< For each piece of a Pack.
  ADHEX_FIELDS(error, packed)
};

}  // namespace adhex::archive
