// Whether one running job gives its turn to one that waits. Estimates of time may be wrong by any
// factor, so they only hasten or put off what happens anyway once a turn has lasted long.
#pragma once

#include <string_view>

#include "protocol/host.hpp"

namespace adhex::placement {

/// A job gives up its turn after so long, if it has as long to go.
inline constexpr Duration usual_turn = std::chrono::minutes(5);
inline constexpr Duration longest_turn = std::chrono::minutes(20);

struct TurnFacts {
  struct Running {
    Duration lasted{};  ///< Its turn.
    Duration waited{};  ///< For that turn.
    bool is_later_turn = false;
    bool was_given_turn = false;  ///< Another job has stopped for it.
    bool has_passed = false;      ///< It began while the other was first in line.
    bool can_save = true;
    bool is_leaving = false;  ///< Or about to end.
    bool stands_idle = false;
    bool has_long_to_go = true;
    bool was_taken_as_small = false;
    bool user_holds_more = true;      ///< Than the other's user.
    bool user_keeps_as_much = false;  ///< Even after the turn.
  } running;
  struct Waiting {
    bool is_small = false;
    bool can_share = false;   ///< It could start now, beside other jobs.
    bool lost_nodes = false;  ///< To a fault, and only memory keeps it from sharing the other's.
    bool was_idle = false;    ///< As it gave up its own turn, and nothing has changed since.
    bool user_runs_large_jobs = false;
  } waiting;
  double times_longer = 1;  ///< What the running job has left to do, over what the other has.
};

enum class TurnVerdict : std::uint8_t {
  // It stays.
  cannot_save,
  is_leaving,
  has_just_begun,
  other_can_share,
  other_was_idle,
  other_has_its_share,
  turn_is_not_over,
  // It gives its turn.
  passed_the_other,
  stands_idle,
  other_lost_nodes,
  other_is_small,
  user_has_too_much,
  other_is_far_shorter,
  turn_is_over,
};

TurnVerdict judge_turn(const TurnFacts& facts);
inline bool gives_turn(TurnVerdict verdict) { return verdict >= TurnVerdict::passed_the_other; }
/// For the log.
std::string_view words_for(TurnVerdict verdict);

}  // namespace adhex::placement
