// A bit flips in one block of a banded job. The block reports it before its next save or the end of
// its pass, so the job goes on from the last recorded save to the undisturbed result.
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>

#include "base/planted.hpp"
#include "halo/unsound.hpp"
#include "promises/rig.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

using halo::Pass;
using ::testing::HasSubstr;

Scene rod(JobKind kind, std::optional<int> save_every) {
  return {.grid = {{48, 8, 8}, {0.25, 0.27, 0.23}},
          .blocks = {3, 1, 1},
          .round_steps = 4,
          .steps = 800,
          .kind = kind,
          .resources = {.save_every = save_every},
          .sleeps = true};
}

struct Flip {
  Pass pass;
  int round;
  std::string array;
  std::uint64_t bits = std::uint64_t{1} << 45;
};

/// Among the doubles of that array.
void flip_the_largest(const std::vector<model::Guarded>& arrays, const Flip& flip) {
  double largest = 0;
  const std::byte* place = nullptr;
  for (const auto& part : std::ranges::find(arrays, flip.array, &model::Guarded::name)->parts) {
    for (std::size_t i = 0; i + sizeof largest <= part.size(); i += sizeof largest) {
      const double size = std::abs(std::bit_cast<double>(parity_of(part.subspan(i, 8))));
      if (size > largest) std::tie(largest, place) = std::pair(size, &part[i]);
    }
  }
  ASSERT_NE(place, nullptr);
  const std::uint64_t flipped = parity_of({place, sizeof largest}) ^ flip.bits;
  std::memcpy(const_cast<std::byte*>(place), &flipped, sizeof flipped);
}

/// The flip strikes the middle block, once.
void expect_found(const Scene& scene, const std::vector<Flip>& flips) {
  const Outcome calm = outcome_of(scene);
  for (const Flip& flip : flips) {
    SCOPED_TRACE(flip.array);
    Rig rig(cut(scene), 3);
    bool done = false;
    sweep::round_observer() = [&](const sweep::ComputedRound& round) {
      if (round.cells.owned().lo[0] != 16 || round.pass != flip.pass || round.round != flip.round)
        return;
      if (!std::exchange(done, true)) flip_the_largest(round.arrays(), flip);
    };
    rig.run();
    sweep::round_observer() = {};
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, calm.digest);
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_THAT(rig.troubles[0].cause, HasSubstr("memory of its " + flip.array));
    EXPECT_TRUE(rig.troubles[0].spares_saves);
  }
}

// The flipped block then waits for that neighbour's ghosts, and never reaches its own check.
TEST(Parities, AFlipSparesTheSavesThoughANeighboursCheckFailsFirst) {
  const Scene scene = rod(JobKind::gradient, 400);
  const Outcome calm = outcome_of(scene);
  for (const int nodes : {1, 3}) {
    Rig rig(cut(scene), nodes);
    sweep::round_observer() = [](const sweep::ComputedRound& round) {
      if (round.epoch != 1 || round.pass != Pass::reverse) return;
      const int x = round.cells.owned().lo[0];
      if (x == 16 && round.round == 60) flip_the_largest(round.arrays(), {.array = "coefficients"});
      if (x == 0 && round.round == 52) throw halo::Unsound("the state is not what it first was");
    };
    rig.run();
    sweep::round_observer() = {};
    EXPECT_EQ(rig.outcome.value_or(Outcome()).digest, calm.digest);
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_THAT(rig.troubles[0].cause, HasSubstr("memory of its coefficients"));
    EXPECT_TRUE(rig.troubles[0].spares_saves);
  }
}

TEST(Parities, AForwardJobFindsAFlipWithAndWithoutSaves) {
  for (const int save_every : {0, 64}) {
    expect_found(rod(JobKind::forward, save_every), {{Pass::forward, 90, "state"},
                                                     {Pass::forward, 5, "coefficients"},
                                                     {Pass::forward, 5, "masses"},
                                                     {Pass::forward, 5, "constants"},
                                                     {Pass::forward, 199, "samples"}});
  }
}

TEST(Parities, AGradientFindsAFlipWithAndWithoutSaves) {
  for (const int save_every : {0, 64}) {
    expect_found(rod(JobKind::gradient, save_every), {{Pass::forward, 5, "coefficients"},
                                                      {Pass::reverse, 150, "seeds"},
                                                      {Pass::reverse, 150, "tissue"},
                                                      {Pass::reverse, 90, "adjoint"},
                                                      {Pass::reverse, 90, "accumulators"},
                                                      {Pass::reverse, 20, "gradient"},
                                                      {Pass::reverse, 0, "adjoint"}});
  }
}

TEST(Parities, AFlipInABlocksCopyOfTheJobIsFound) {
  for (const int save_every : {0, 64}) {
    const Scene scene = rod(JobKind::forward, save_every);
    Rig rig(cut(scene), 3);
    sweep::round_observer() = [done = false](const sweep::ComputedRound& round) mutable {
      if (!std::exchange(done, true)) const_cast<double&>(round.cells.grid().spacing[0]) /= 2;
    };
    rig.run();
    sweep::round_observer() = {};
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, outcome_of(scene).digest);
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_THAT(rig.troubles[0].cause, HasSubstr("memory of its copy of the job"));
    EXPECT_TRUE(rig.troubles[0].spares_saves);
  }
}

TEST(Parities, AFlipThatBlowsUpTheNeighboursTooDoesNotGetTheJobRefused) {
  expect_found(rod(JobKind::forward, 0), {{Pass::forward, 90, "state", std::uint64_t{1} << 62}});
}

/// Plants the flip at each of its first `chances`.
void expect_found_in_transit(const Scene& scene, const char* flip, int chances, const char* array) {
  const Outcome calm = outcome_of(scene);
  for (int chance = 0; chance < chances; ++chance) {
    SCOPED_TRACE(fmt::format("{}, at chance {}", flip, chance));
    const PlantBug plant(flip, chance);
    Rig rig(cut(scene), 3);
    rig.run();
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, calm.digest);
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_THAT(rig.troubles[0].cause, HasSubstr(array));
    EXPECT_TRUE(rig.troubles[0].spares_saves);
  }
}

TEST(Parities, FindAFlipWithinARound) {
  expect_found_in_transit(rod(JobKind::forward, 64), "flip-between-planes", 8, "carries");
  expect_found_in_transit(rod(JobKind::gradient, 64), "flip-in-a-seed", 3, "seeds");
}

TEST(Parities, FindAFlipInTheGradientThatASaveIsCodedAgainst) {
  expect_found_in_transit(rod(JobKind::gradient, 64), "flip-in-the-gradients-base", 6,
                          "saved gradient");
}

TEST(Parities, AFlipInCachedGhostsSparesTheSaves) {
  expect_found_in_transit(rod(JobKind::gradient, 64), "flip-in-cached-ghosts", 8, "cached ghosts");
}

TEST(Parities, FindAFlipInTotalsThatWaitForOtherBlocksOrTheReversePass) {
  const Scene scene{.blocks = {3, 1, 1}, .kind = JobKind::gradient};
  expect_found_in_transit(scene, "flip-in-a-nodes-totals", 20, "totals");
  expect_found_in_transit(scene, "flip-in-the-measured-loss", 1, "totals");
}

TEST(Parities, AFlipInACountOfExchangesDoesNotStallTheJob) {
  const PlantBug plant("flip-in-a-count-of-exchanges", 100);
  Rig rig(cut(rod(JobKind::forward, 64)), 1);
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_THAT(rig.troubles.at(0).cause, HasSubstr("count of exchanges"));
}

TEST(Parities, FindAFlipInTheTablesOfTiles) {
  expect_found_in_transit(rod(JobKind::gradient, 64), "flip-in-a-tiles-record", 8, "tiles");
}

TEST(Parities, FindAFlipInTheGradientsRoute) {
  const PlantBug plant("flip-in-the-gradients-route");
  Rig rig(cut(rod(JobKind::gradient, 64)), 3);
  rig.most_troubles = 1;
  rig.run();
  EXPECT_THAT(rig.refusal.value_or(""), HasSubstr("routes"));
}

TEST(Parities, FindAFlipInTheDriversState) {
  expect_found_in_transit({.blocks = {3, 1, 1}, .beats = 2}, "flip-in-a-finished-beat", 1,
                          "the job's state");
}

TEST(Parities, FindAFlipBetweenThePasses) {
  Scene scene{
      .grid = {{10, 8, 6}, {0.25, 0.27, 0.23}},
      .blocks = {2, 1, 1},
      .steps = 70,
      .kind = JobKind::fit,
      .electrodes = {{{4, 3, 2}, 0, {0.5, 0.25, 0.75}, 3, 1}, {{2, 5, 1}, 1, {0, 1, 0}, 2, 2}}};
  // Parameters, times, pulls, gradients and the optimiser's fields are all among these.
  expect_found_in_transit(scene, "flip-in-a-padded-vector", 40, "padded vectors");
  expect_found_in_transit(scene, "flip-in-a-screened-point", 2, "screened points");
}

}  // namespace
}  // namespace adhex::testing
