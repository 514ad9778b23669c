// The values of one copy in one exchange. They are a pure function of the parcel's name, so a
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
  ferry
};

/// Whether a pass runs the plan backwards, as a scatter-add.
constexpr bool transposed(Pass pass) {
  return pass == Pass::reverse || pass == Pass::field_gradient;
}

/// One exchange, as all blocks of a job name it.
struct Occasion {
  /// How many exchanges came before it in its lane and epoch. For a logged one, its tick's place in
  /// the job, which no epoch changes.
  std::uint64_t place = 0;
  int evaluation = 0;
  int beat = 0;
  Pass pass = Pass::forward;
  int step = 0;
  std::uint32_t field = 0;  ///< A hash of the field's name; 0 for the equation's own.
  bool logged = false;      ///< Whether its parcels are kept, for a replay.
  ADHEX_FIELDS(place, evaluation, beat, pass, step, field, logged)
  bool operator==(const Occasion&) const = default;
};

/// A block has at most one exchange under way in each lane. The last two are the logged ones.
inline constexpr std::size_t lanes = 5;
inline constexpr std::size_t first_logged_lane = 3;
constexpr std::size_t lane_of(Pass pass, bool logged) {
  if (pass == Pass::ferry) return 2;
  return (logged ? first_logged_lane : 0) + (pass == Pass::reverse ? 1 : 0);
}
constexpr std::size_t lane_of(const Occasion& occasion) {
  return lane_of(occasion.pass, occasion.logged);
}

/// The job and the epoch are on the message that carries the parcel.
struct Name {
  Occasion occasion;
  BlockId source = 0;
  BlockId target = 0;
  Index direction{};  ///< From the target to the source.
  ADHEX_FIELDS(occasion, source, target, direction)
  bool operator==(const Name&) const = default;
};

struct Parcel {
  Name name;
  Tally tally;  ///< The sender's, of the decoded values.
  Bytes values;
  bool coded = false;  ///< Whether `values` are a Predictor's, or plain doubles.
  ADHEX_FIELDS(name, tally, values, coded)
};

/// What a parcel takes in a log beside its values, with its share of the containers.
inline constexpr std::size_t parcel_overhead = 2 * sizeof(Parcel);

}  // namespace adhex::halo
