#include "placement/turn_rules.hpp"

#include <gtest/gtest.h>

namespace adhex::placement {
namespace {

using namespace std::chrono_literals;
using enum TurnVerdict;

TEST(TurnRules, GiveEachCaseItsReason) {
  const std::vector<std::pair<TurnFacts, TurnVerdict>> table{
      {{{.lasted = 4min}}, turn_is_not_over},
      {{{.lasted = 6min}}, turn_is_over},
      {{{.lasted = 6min, .has_long_to_go = false}}, turn_is_not_over},
      {{{.lasted = 21min, .has_long_to_go = false}}, turn_is_over},
      {{{}, {}, 5}, other_is_far_shorter},
      {{{.user_keeps_as_much = true}}, user_has_too_much},
      {{{}, {.is_small = true}}, other_is_small},
      {{{.was_taken_as_small = true}, {.is_small = true}}, turn_is_not_over},
      {{{}, {.lost_nodes = true}}, other_lost_nodes},

      {{{.lasted = 9h, .can_save = false}, {.is_small = true}}, cannot_save},
      {{{.has_passed = true, .can_save = false}}, cannot_save},
      {{{.can_save = false, .stands_idle = true}}, stands_idle},
      {{{.stands_idle = true}, {.can_share = true}}, other_can_share},
      {{{.lasted = 9h, .is_leaving = true}}, is_leaving},
      {{{.lasted = 10s, .is_later_turn = true}, {.is_small = true}}, has_just_begun},
      {{{.lasted = 1min, .waited = 2min}, {}, 5}, has_just_begun},

      {{{.has_passed = true}}, passed_the_other},
      {{{.was_given_turn = true, .has_passed = true}}, passed_the_other},
      {{{.was_given_turn = true, .has_passed = true}, {}, 0.1}, turn_is_not_over},

      {{{.lasted = 6min}, {.was_idle = true}, 5}, other_was_idle},
      {{{.lasted = 21min}, {.was_idle = true}}, turn_is_over},
      {{{.lasted = 9h}, {.can_share = true}}, other_can_share},
      {{{.lasted = 6min}, {.user_runs_large_jobs = true}, 5}, other_has_its_share},
      {{{.lasted = 21min}, {.user_runs_large_jobs = true}}, turn_is_over},
      {{{.lasted = 9h, .user_holds_more = false}, {.user_runs_large_jobs = true}},
       other_has_its_share},
  };
  for (int row = 0; const auto& [facts, verdict] : table)
    EXPECT_EQ(words_for(judge_turn(facts)), words_for(verdict)) << "row " << row++;
}

/// Whatever the estimates say, and whatever else holds.
TEST(TurnRules, BoundEveryWaitAndCostNoWork) {
  for (unsigned bits = 0; bits < 1U << 13; ++bits) {
    const auto bit = [bits](int place) { return (bits >> place & 1) != 0; };
    TurnFacts facts{{.lasted = longest_turn + 1s,
                     .waited = bit(0) ? 9h : 0s,
                     .is_later_turn = bit(1),
                     .was_given_turn = bit(2),
                     .has_passed = bit(3),
                     .stands_idle = bit(4),
                     .has_long_to_go = bit(5),
                     .was_taken_as_small = bit(6),
                     .user_keeps_as_much = bit(7)},
                    {.is_small = bit(8),
                     .lost_nodes = bit(9),
                     .was_idle = bit(10),
                     .user_runs_large_jobs = bit(11)},
                    bit(12) ? 1e3 : 1e-3};
    EXPECT_TRUE(gives_turn(judge_turn(facts))) << bits;
    facts.running.can_save = false;
    EXPECT_EQ(gives_turn(judge_turn(facts)), facts.running.stands_idle) << bits;
  }
}

}  // namespace
}  // namespace adhex::placement
