// How many vectors of a block's cells an optimiser holds at the most, by when it needs them.
#pragma once

#include <optional>

#include "fit/settings.hpp"

namespace adhex::fit {

struct RegisterCounts {
  int working = 0;        ///< They are always in memory, and never saved.
  int between_beats = 0;  ///< They are dropped before any beat begins, and never saved.
  int of_iterate = 0;     ///< They are saved, once an evaluation has ended.
  int of_pair = 0;        ///< Likewise. Each evaluation makes at most one pair.
  ADHEX_FIELDS(working, between_beats, of_iterate, of_pair)

  int all() const;
  /// Those that take no memory during a beat, once so many evaluations have ended. Without that
  /// number, it holds for every beat.
  int absent(std::optional<int> evaluations) const;
  /// Those that take no room on the disks then.
  int unsaved(std::optional<int> evaluations) const { return working + absent(evaluations); }
};

RegisterCounts count_registers(const Settings& settings);

}  // namespace adhex::fit
