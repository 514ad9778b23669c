// How garbage goes. A node lists some of what it holds, and the leader sends the list back with
// only the garbage left in it. Questions and answers may be lost, late or repeated.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/piece.hpp"

namespace adhex::store {

struct Holdings {
  std::uint64_t ticket = 0;  ///< The answer repeats the question's.
  /// An item is garbage if no record needs it and none ever can. Any leader, even a deposed one,
  /// may say so from what it knows to be recorded. An item of a job that it has never heard of is
  /// not garbage.
  std::vector<ItemId> items;
  /// An input is garbage if no job that is kept names it. A later job may, so only a leader that
  /// has made sure, after the question came, that it still leads may say so. Most lists have none.
  std::vector<Hash> inputs;
  ADHEX_FIELDS(ticket, items, inputs)
  bool empty() const { return items.empty() && inputs.empty(); }
};

}  // namespace adhex::store
