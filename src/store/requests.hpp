// What one node's store asks of another's. Every request is safe to repeat.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/view.hpp"
#include "store/copy.hpp"

namespace adhex::store {

/// Which of these do you hold?
struct Ask {
  std::vector<PieceId> ids;
  bool for_job = false;  ///< A job will rely on the answer: check them, and note them as wanted.
  ClusterLife life;
  bool obtain = false;  ///< I can't reach their holders, so try to get copies for me.
  bool top_up = false;  ///< I have put them, and hold none, so see to their third copies.
  bool hurry = false;   ///< A job waits for their second copies.
  std::optional<bool> have_third;  ///< I have just made their third copies, or given them up.
  std::uint64_t room_wanted = 0;   ///< A precious piece of this size found no two disks with room.
  ADHEX_FIELDS(ids, for_job, life, obtain, top_up, hurry, have_third, room_wanted)
  struct Reply {
    std::vector<PieceId> held;
    std::pair<std::uint64_t, std::uint64_t> view;  ///< The term and version of my view.
    bool unsure = false;       ///< I may have others of them, but can't tell now.
    bool counts = true;        ///< If not, my disk fails: try it, but take it for no copy.
    std::uint64_t lapses = 0;  ///< For a Voucher.
    ADHEX_FIELDS(held, view, unsure, counts, lapses)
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
  std::optional<Hash> sum;  ///< Given by its maker. A copy with other content is then replaced.
  ClusterLife life;
  bool alone = false;  ///< I know of no second machine, so this may stay the only copy.
  /// If not 0: you hold it, and I can't reach all its other holders. Reply once so many machines
  /// have confirmed it to you.
  std::size_t in_all = 0;
  bool spare = false;  ///< It may have two copies, so don't give it room that was made for others.
  ADHEX_FIELDS(id, worth, size, check, idle, enclosed, sum, life, alone, in_all, spare)
  struct Reply {
    std::optional<std::string> error;
    bool had = false;          ///< I held it already.
    bool full = false;         ///< I have no room for it, or its file is barred for good.
    bool taken = false;        ///< Nor would I without any of my pieces.
    std::uint64_t lapses = 0;  ///< For a Voucher.
    ADHEX_FIELDS(error, had, full, taken, lapses)
  };
};

/// Send me one chunk.
struct Read {
  PieceId id;
  std::size_t chunk = 0;
  ADHEX_FIELDS(id, chunk)
  struct Reply {
    std::size_t chunks = 0;  ///< Of the whole piece; 0 if I have no sound copy.
    Worth worth = Worth::recomputable;
    Hash sum;  ///< Of the whole piece.
    Bytes bytes;
    bool lifeless = false;  ///< See Copy.
    ADHEX_FIELDS(chunks, worth, sum, bytes, lifeless)
  };
};

/// Keep this backup of the records. Its parts come in order.
struct HoldBackup {
  std::string name;
  std::uint64_t size = 0;  ///< Of the whole file.
  std::uint64_t offset = 0;
  Bytes bytes;
  ADHEX_FIELDS(name, size, offset, bytes)
  struct Reply {
    enum class State : std::uint8_t { failed, wants_more, held };
    State state = State::failed;
    ADHEX_FIELDS(state)
  };
};

using Request = std::variant<Ask, Offer, Read, HoldBackup>;
using Reply = std::variant<Ask::Reply, Offer::Reply, Read::Reply, HoldBackup::Reply>;

}  // namespace adhex::store
