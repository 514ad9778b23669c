// The values of one copy in one exchange. They are a pure function of the message's name, so a
// duplicate is harmless and a replay is safe.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "halo/route.hpp"

namespace adhex::halo {

enum class Pass : std::uint8_t {
  forward,
  recomputation,
  tangent,
  reverse,
  field,
  field_gradient,
  between_teams,
  cached_rounds,
  between_grids
};

/// Whether a pass runs the plan backwards, as a scatter-add.
constexpr bool transposed(Pass pass) {
  return pass == Pass::reverse || pass == Pass::field_gradient;
}

/// One exchange, as all blocks of a job name it.
struct Occasion {
  std::uint64_t place = 0;  ///< How many exchanges came before it in its lane and epoch.
  int evaluation = 0;
  int beat = 0;
  Pass pass = Pass::forward;
  int step = 0;
  std::uint32_t field = 0;  ///< A hash of the field's name; 0 for the equation's own.
  bool coarse = false;      ///< Whether it is among the blocks of a fit's coarse grid.
  ADHEX_FIELDS(place, evaluation, beat, pass, step, field, coarse)
  bool operator==(const Occasion&) const = default;

  /// A block has at most one exchange under way in each lane.
  constexpr std::size_t lane() const {
    if (pass == Pass::between_teams) return 2;
    if (pass == Pass::between_grids) return 3;
    return (coarse ? 4 : 0) + (pass == Pass::reverse ? 1 : 0);
  }
};
inline constexpr std::size_t lanes = 6;

/// The job and the epoch are on the packet that carries the message.
struct Name {
  Occasion occasion;
  BlockId source = 0;
  BlockId target = 0;
  Index direction{};  ///< From the target to the source.
  ADHEX_FIELDS(occasion, source, target, direction)
  bool operator==(const Name&) const = default;
};

struct Message {
  Name name;
  Tally tally;  ///< The sender's, of the decoded values.
  Bytes values;
  bool coded = false;  ///< Whether `values` are a Predictor's, or plain doubles.
  Bytes signals;       ///< What the sender tells of its tiles on the link, when the mask changes.
  std::uint64_t mask_hash = 0;  ///< Of those, and of the tiles that it has taken to be awake.
  ADHEX_FIELDS(name, tally, values, coded, signals, mask_hash)
};

}  // namespace adhex::halo
