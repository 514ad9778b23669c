#include "placement/turn_rules.hpp"

#include <algorithm>
#include <array>

namespace adhex::placement {
namespace {

/// Amid a stream of short jobs, a long one runs for as long as it has waited. Small ones wait less.
constexpr Duration shortest_later_turn = std::chrono::seconds(20);
/// A job with so many times another's time left lets that go first.
constexpr double far_longer = 4;

}  // namespace

TurnVerdict judge_turn(const TurnFacts& facts) {
  using enum TurnVerdict;
  const auto& [job, other, times_longer] = facts;
  const bool went_first_as_shorter = job.was_given_turn && far_longer * times_longer < 1;
  if (job.has_passed && !went_first_as_shorter && !other.can_share && job.can_save)
    return passed_the_other;
  const bool is_overdue = job.lasted > longest_turn;
  if (other.was_idle && !is_overdue) return other_was_idle;
  if (job.stands_idle) return other.can_share ? other_can_share : stands_idle;
  if (!job.can_save) return cannot_save;
  if (job.is_leaving) return is_leaving;
  if (job.is_later_turn && job.lasted < shortest_later_turn) return has_just_begun;
  if (!other.is_small && job.lasted < std::min(job.waited, usual_turn)) return has_just_begun;
  if (other.lost_nodes) return other_lost_nodes;
  if (other.is_small && !job.was_taken_as_small) return other_is_small;
  if (!job.user_keeps_as_much) {
    if (other.can_share) return other_can_share;
    if (other.user_runs_large_jobs)
      return is_overdue && job.user_holds_more ? turn_is_over : other_has_its_share;
  }
  if (job.has_long_to_go && job.user_keeps_as_much) return user_has_too_much;
  if (is_overdue || (job.has_long_to_go && job.lasted > usual_turn)) return turn_is_over;
  return times_longer > far_longer ? other_is_far_shorter : turn_is_not_over;
}

std::string_view words_for(TurnVerdict verdict) {
  constexpr auto words = std::to_array<std::string_view>({
      "it can't save",
      "it is about to leave or end",
      "its turn has just begun",
      "the other can share machines",
      "the other could not compute",
      "the other's user has a share",
      "its turn is not over",
      "it has passed the other",
      "it stands idle",
      "the other has lost its nodes",
      "the other is small",
      "its user holds more than a share",
      "the other is far shorter",
      "its turn is over",
  });
  static_assert(words.size() == static_cast<std::size_t>(TurnVerdict::turn_is_over) + 1);
  return words.at(static_cast<std::size_t>(verdict));
}

}  // namespace adhex::placement
