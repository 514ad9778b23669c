// What one node's store asks of another's. Every request is safe to repeat.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "store/copy.hpp"

namespace adhex::store {

/// A piece crosses the network in chunks, so that other traffic passes in between.
inline constexpr std::size_t chunk_size = std::size_t{512} << 10;

/// Which of these do you hold?
struct Ask {
  std::vector<PieceId> ids;
  bool for_job = false;  ///< A job will rely on the answer: check them, and note them as wanted.
  ADHEX_FIELDS(ids, for_job)
  struct Reply {
    std::vector<PieceId> held;
    std::pair<std::uint64_t, std::uint64_t> view;  ///< The term and version of my view.
    ADHEX_FIELDS(held, view)
  };
};

/// Hold this piece, and reply once it is synced. If you lack it, and it isn't enclosed, Read it
/// from me.
struct Offer {
  PieceId id;
  Worth worth = Worth::recomputable;
  std::uint64_t size = 0;
  bool check = true;  ///< Whether a copy that you hold already must pass its checksum first.
  Duration idle{};    ///< Since a job last wanted it, so that copying doesn't keep garbage alive.
  std::optional<Copy> enclosed;
  ADHEX_FIELDS(id, worth, size, check, idle, enclosed)
  struct Reply {
    std::optional<std::string> error;
    ADHEX_FIELDS(error)
  };
};

/// Send me the chunk that starts at `offset`.
struct Read {
  PieceId id;
  std::uint64_t offset = 0;
  ADHEX_FIELDS(id, offset)
  struct Reply {
    std::optional<Copy> chunk;  ///< With the worth and the checksum of the whole.
    std::uint64_t size = 0;     ///< Of the whole.
    ADHEX_FIELDS(chunk, size)
  };
};

using Request = std::variant<Ask, Offer, Read>;
using Reply = std::variant<Ask::Reply, Offer::Reply, Read::Reply>;

}  // namespace adhex::store
