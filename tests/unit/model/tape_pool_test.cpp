#include "model/tape_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/tape.hpp"

namespace adhex::model {
namespace {

constexpr std::size_t doubles_in_mebibyte = (1 << 20) / sizeof(double);

TEST(TapePool, SlotsKeepTheirValuesWhileGapsGoBackToTheSystem) {
  constexpr std::uint64_t limit = 64 << 20;
  constexpr std::size_t most_slots = 4;
  TapePool pool;
  pool.set_limit({.bytes = limit, .is_enforced = true, .reserved = limit});
  std::mt19937 random(1);
  std::vector<std::span<double>> slots;
  std::uint64_t held = 0;
  for (int turn = 1; turn <= 100; ++turn) {
    const std::size_t size = 8 * doubles_in_mebibyte + random() % (24 * doubles_in_mebibyte);
    while (slots.size() == most_slots || held + size * sizeof(double) > limit) {
      const auto slot = slots.begin() + static_cast<int>(random() % slots.size());
      ASSERT_EQ(std::ranges::count(*slot, static_cast<double>(slot->size())), std::ssize(*slot));
      held -= slot->size_bytes();
      pool.give_back(*slot);
      slots.erase(slot);
    }
    const auto end = random() % 2 == 0 ? TapePool::End::low : TapePool::End::high;
    std::ranges::fill(slots.emplace_back(pool.take(size, end)), static_cast<double>(size));
    held += slots.back().size_bytes();
    // Each end of a slot may share its huge page with a gap.
    ASSERT_LE(pool.resident(), limit + most_slots * (4 << 20));
  }
}

TEST(TapePool, OneTapeTakesWhatAnotherHasLeft) {
  const auto pool = std::make_shared<TapePool>();
  pool->set_limit({.bytes = 3 << 20, .is_enforced = true});
  Tape early(doubles_in_mebibyte, Tape::Use::part);
  Tape late(doubles_in_mebibyte, Tape::Use::part);
  for (Tape* tape : {&early, &late}) {
    tape->draw_on(pool);
    tape->reserve(2);
  }
  early.record({0, 4}, doubles_in_mebibyte);
  const double* second = early.record({4, 4}, doubles_in_mebibyte).values.data();
  late.record({0, 4}, doubles_in_mebibyte);
  EXPECT_THROW(late.record({4, 4}, doubles_in_mebibyte), Outgrown);
  EXPECT_THROW(late.hold_beside(1), Outgrown);
  early.release({4, 4});
  EXPECT_THROW(late.record({4, 4}, doubles_in_mebibyte), Outgrown) << "it is still being read";
  early.release({0, 4});
  EXPECT_EQ(late.record({4, 4}, doubles_in_mebibyte).values.data(), second);
}

TEST(TapePool, ABandThatSwellsAndShrinksLeavesFewGaps) {
  constexpr int rounds = 320;
  constexpr int length = 16;
  const auto size_at = [](int round) { return std::size_t{8} * (200 - std::abs(round - 150)); };
  Tape tape(2 * size_at(150), Tape::Use::part);
  tape.reserve(length);
  for (int round = 0; round < rounds; ++round) tape.expect(size_at(round));
  std::vector<const double*> starts;
  for (int first = rounds - length; first >= 0; first -= length) {
    for (int i = 0; i < length; ++i) {
      if (first + length < rounds) tape.release({first + 2 * length - 1 - i, 1});
      starts.push_back(tape.record({first + i, 1}, size_at(first + i)).values.data());
    }
  }
  const auto [lowest, highest] = std::ranges::minmax(starts);
  EXPECT_LT(static_cast<std::size_t>(highest - lowest), length * size_at(150));
}

TEST(TapePool, ALimitThatIsNotEnforcedFailsNothing) {
  TapePool pool;
  pool.set_limit({.bytes = 1024, .reserved = 1024});
  EXPECT_EQ(pool.take(doubles_in_mebibyte).size(), doubles_in_mebibyte);
}

}  // namespace
}  // namespace adhex::model
