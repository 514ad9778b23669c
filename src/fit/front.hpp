// No step of a fit may lose a beat's front, whatever it does to the loss.
//
// Where no front starts, every simulated time is the run's last. That may leave less of a misfit
// than a very slow front does. But it has no derivative, so a fit that went there would stay.
#pragma once

#include <cstdint>
#include <span>

#include "base/fields.hpp"

namespace adhex::fit {

/// How far one beat's fronts came in an evaluation.
struct Front {
  enum class State : std::uint8_t {
    ended,       ///< It came no further, though there was time.
    travelling,  ///< The run's end cut it off.
    optional,    ///< The beat has only traces, and these are explained however far it came.
  };
  double reach = 0;  ///< The share of the recorded times that it reached, or else of the cells.
  State state = State::ended;
  ADHEX_FIELDS(reach, state)
};

/// Both are by beat. `before` is empty if an earlier release evaluated it.
bool loses_a_front(std::span<const Front> before, std::span<const Front> now);

}  // namespace adhex::fit
