// A tally is a sum, so it misses damage whose changes to the terms cancel. Real damage is regular,
// and so are real values: cells at rest are equal, and rounded ones end in zeros.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <set>

#include "base/hash.hpp"
#include "base/planted.hpp"
#include "halo/field.hpp"

namespace adhex::halo {
namespace {

Route route_through(const Box& box, Index shape) {
  const Cells cells(Grid{shape, {1, 1, 1}}, box, 0, {});
  return {cells, box, [&](Index cell) { return cells.owned_index(cell); }};
}

Route route_through(Index shape) { return route_through({{}, shape}, shape); }

std::uint64_t tallied(const Route& route, Values values, std::uint64_t seed) {
  return Field(values.data()).hash(route, {}, mix(seed)).hash;
}

double with_flipped(double value, int bit) {
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(value) ^ (1ULL << bit));
}

/// The arrangements include every swap and shift of the values, and every set of like changes.
TEST(Tally, TellsApartEveryArrangementOfTwoValues) {
  constexpr int count = 8;
  std::vector<std::array<double, 2>> pairs{{0, 1}, {0, 0.75}, {1, 2}, {0.3, -0.3}, {0.3, 0.6}};
  for (int bit = 0; bit < 64; ++bit) pairs.push_back({1, with_flipped(1, bit)});
  int missed = 0;
  for (const Index shape : {Index{1, 1, count}, Index{2, 2, 2}}) {
    const Route route = route_through({{}, shape}, {64, 64, 64});
    for (const auto& pair : pairs) {
      for (std::uint64_t seed = 0; seed < 16; ++seed) {
        std::set<std::uint64_t> hashes;
        for (int choice = 0; choice < 1 << count; ++choice) {
          Values values(count);
          for (int i = 0; i < count; ++i) values[i] = pair[choice >> i & 1];
          missed += hashes.insert(tallied(route, values, seed)).second ? 0 : 1;
        }
      }
    }
  }
  EXPECT_EQ(missed, 0);
}

/// There are 2^35 pairs of cells, so a hash that is good for only 32 bits would miss several.
TEST(Tally, TheSameFlipInTwoCellsDoesNotCancel) {
  const Route route = route_through({1, 1, 1});
  for (const int bit : {0, 31, 32, 52, 63}) {
    std::vector<std::uint64_t> changes;
    for (std::uint64_t cell = 0; cell < 1 << 18; ++cell) {
      const double value = seeded_uniform(1, cell);
      const std::uint64_t change =
          tallied(route, {with_flipped(value, bit)}, cell) - tallied(route, {value}, cell);
      ASSERT_NE(change, 0U);
      changes.push_back(std::min(change, -change));
    }
    std::ranges::sort(changes);
    EXPECT_EQ(std::ranges::unique(changes).size(), 0U) << bit;
  }
}

TEST(Tally, TellsApartCellsWhoseIndicesShareTheirLow32Bits) {
  const Index shape{2048, 2048, 2048};
  EXPECT_NE(tallied(route_through({{0, 0, 0}, {1, 1, 1}}, shape), {1}, 1),
            tallied(route_through({{1024, 0, 0}, {1025, 1, 1}}, shape), {1}, 1));
}

TEST(Tally, APlantedBugStrikesOnlyItsVictimAndShowsWhereverThatIs) {
  const Route route = route_through({{}, {10, 8, 7}}, {10, 8, 9});
  ASSERT_GT(route.part_count(), 1U);
  const Values ones(route.size(), 1);
  for (const auto& [bug, added] :
       {std::pair{"add-drops", 0.0}, {"add-repeats", 2.0}, {"add-alters", with_flipped(1, 0)}}) {
    const PlantBug plant(bug);
    for (std::size_t victim = 0; victim < route.size(); ++victim) {
      Values sums(route.size(), 0);
      const Field field(sums.data());
      Walk walk(field, route, mix(1));
      Route::for_each_leg(route.parts(), {},
                          [&](Route::Leg leg) { walk.add(leg, ones.data(), victim); });
      EXPECT_NE(walk.tally().hash, tallied(route, ones, 1));
      ASSERT_EQ(std::exchange(sums[victim], 1), added) << bug << " " << victim;
      ASSERT_EQ(sums, ones) << bug << " " << victim;
    }
  }
}

}  // namespace
}  // namespace adhex::halo
