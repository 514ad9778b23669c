// What a node tells the leader of its pieces' copies.
#pragma once

#include <cstdint>
#include <string>

#include "base/fields.hpp"

namespace adhex::store {

/// Counts the times that a node has ceased to have a copy that is no garbage. Each may make its
/// earlier vouchers untrue.
struct Lapses {
  std::uint64_t count = 0;
  /// All after so many were copies that it gave up under `layout`, once two others had confirmed.
  std::uint64_t unsafe = 0;
  std::uint64_t layout = 0;
  ADHEX_FIELDS(count, unsafe, layout)
};

struct Shortfall {
  /// The layout() under which it has looked at all its pieces; 0 while it is looking.
  std::uint64_t layout = 0;
  /// Those that lack a second copy, or a third for which a sound machine has room.
  std::uint64_t pieces = 0;
  std::string stuck_file;  ///< See Disk::stuck_file().
  /// Those that have two copies, and a machine for a third, which has no room for it.
  std::uint64_t without_room = 0;
  /// How often this process has found a copy damaged, unreadable or missing.
  std::uint64_t damaged = 0;
  Lapses lapses;
  ADHEX_FIELDS(layout, pieces, stuck_file, without_room, damaged, lapses)
};

}  // namespace adhex::store
