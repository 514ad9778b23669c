// A fit to signals searches again from other readings of its recordings, and keeps the best. See
// driver/program_signals.cpp.
#pragma once

#include <cstdint>
#include <set>

#include "base/fields.hpp"

namespace adhex::saves {

/// How a search takes the signals. The first has the defaults.
struct SignalReading {
  bool frees_offsets = false;  ///< Whether it fits those that are in doubt.
  std::set<int> mirrored;      ///< The beats whose sites begin on the grid's other side.
  ADHEX_FIELDS(frees_offsets, mirrored)
};

struct SignalTrial {
  enum class Stage : std::uint8_t { offsets, direction, ended };
  Stage stage = Stage::offsets;  ///< What the search that is under way puts to the test.
  SignalReading reading;         ///< Of that search, or in the end of the best.
  SignalReading of_best;
  int replaced = 0;  ///< How often a search has beaten the best. It names that one's registers.
  ADHEX_FIELDS(stage, reading, of_best, replaced)
};

}  // namespace adhex::saves
