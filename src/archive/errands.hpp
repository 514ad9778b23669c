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

// As the functions of an Archive.
struct Put {
  std::string name;
  std::vector<Bytes> parts;
  ADHEX_FIELDS(name, parts)
};
struct Get {
  std::string name;
  std::uint64_t first = 0;
  std::uint64_t size = 0;
  ADHEX_FIELDS(name, first, size)
};
struct List {
  ADHEX_FIELDS()
};
struct Remove {
  std::vector<std::string> names;
  ADHEX_FIELDS(names)
};
/// Put a small object, and remove it. An archive that hangs may still answer listings.
struct Probe {
  ADHEX_FIELDS()
};
using Request = std::variant<Put, Get, List, Remove, Probe>;

using Work = std::variant<Pack, Unpack, Request>;

/// The objects of one key in one archive.
struct Place {
  std::string location;
  std::string key;
  ADHEX_FIELDS(location, key)
};

struct Errand {
  Place place;
  /// Unless it is empty, the key's first folder must have this object before the work. Afterwards,
  /// one with a later name and the same extension will do.
  std::string landmark;
  std::uint32_t earlier_tries = 0;  ///< By other nodes, which may still be writing.
  Bytes work;                       ///< An encoded Work.
  ADHEX_FIELDS(place, landmark, earlier_tries, work)
};

struct ErrandResult {
  std::optional<ArchiveError> error;
  std::vector<Extent> packed;      ///< For each piece of a Pack.
  Bytes bytes;                     ///< Of a Get.
  std::vector<std::string> names;  ///< Of a List.
  ADHEX_FIELDS(error, packed, bytes, names)
};

}  // namespace adhex::archive
