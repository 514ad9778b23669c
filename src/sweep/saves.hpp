// Where in a beat blocks save, and under which names.
//
// A beat of R rounds has ticks 0 .. 2R: tick r before the forward round r, and tick 2R - r once
// round r has been reversed.
//
//   tick          items
//   0             the registers carried over from earlier beats
//   r < R         state_item(r); samples_item, so far
//   R             samples_item, complete
//   2R - r        adjoint_item: the adjoint, the partial gradient and the ledger, as one
//
// Ticks 0 and R are written only with the first save that depends on them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.hpp"

namespace adhex::sweep {

/// The gradient's accumulators are folded at every multiple of this many rounds. A reverse save
/// there is half the size, since they are zero.
inline constexpr int fold_rounds = 32;

inline const char* const samples_item = "samples";
inline const char* const adjoint_item = "adjoint";
inline std::string state_item(int round) { return "state." + std::to_string(round); }
inline std::optional<int> round_of_state(const std::string& item) {
  if (!item.starts_with("state.")) return std::nullopt;
  return std::stoi(item.substr(item.find('.') + 1));
}

/// A tick's place in the whole job is its beat's first place plus the tick.
constexpr std::uint64_t first_place(int beats_before) {
  return (static_cast<std::uint64_t>(beats_before) + 1) << 32;
}
constexpr int tick_at(std::uint64_t place) { return static_cast<int>(place & 0xffffffff); }
/// The first place of the same beat.
constexpr std::uint64_t beat_at(std::uint64_t place) { return place - tick_at(place); }

struct SavePlan {
  int every = 0;            ///< If not 0, at each multiple of this many rounds.
  std::uint32_t next = 0;   ///< If not 0, at the tick that has this save number.
  std::uint32_t first = 0;  ///< Some blocks have already passed the saves before this one.
  /// Earlier values of `next` that a slower team has yet to reach.
  std::vector<std::uint32_t> owed;
  ADHEX_FIELDS(every, next, first, owed)

  bool wants(int round, std::uint32_t save) const {
    const bool ordered = save == next || std::ranges::count(owed, save) > 0;
    return save >= first && (ordered || (every != 0 && round % every == 0));
  }
  bool operator==(const SavePlan&) const = default;
};

}  // namespace adhex::sweep
