// No bit that flips in a resting vector reaches a result or a save.
#include "promises/register_flips.hpp"

#include <gmock/gmock.h>

#include "fit/smoother.hpp"
#include "promises/rig.hpp"
#include "support/sweeps.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

/// A part of a sweep does not reach every kind of register.
void expect_caught(const std::set<std::string>& caught, const std::set<std::string>& kinds) {
  EXPECT_FALSE(caught.empty());
  if (sweeps_are_whole) {
    EXPECT_THAT(caught, ::testing::IsSupersetOf(kinds));
  }
}

CutJob two_beats(JobKind kind) {
  return cut(
      {.grid = {{10, 8, 6}, {0.25, 0.27, 0.23}},
       .blocks = {2, 2, 1},
       .steps = 70,
       .kind = kind,
       .electrodes = {{{4, 3, 2}, 0, {0.5, 0.25, 0.75}, 3, 1}, {{2, 5, 1}, 1, {0, 1, 0}, 2, 2}},
       .beats = 2,
       .fit_offset = true,
       .resources = {.save_every = 20}});
}

TEST(RegisterFlips, AreCaughtInAGradientsInputsSumsAndOutputs) {
  for (const int teams : {1, 2}) {
    expect_caught(
        flip_registers(two_beats(JobKind::gradient), swept(200), teams),
        {"sigma_l", "observed_0", "observed_1", "weights_0", "activation_0", "grad_sigma_t"});
  }
}

TEST(RegisterFlips, AreCaughtInTheTablesOfCells) {
  Rig rig(two_beats(JobKind::forward), 1);
  bool flipped = false;
  sweep::round_observer() = [&](const sweep::ComputedRound& round) {
    round.cells.for_each_array([&](const auto& array) {
      if (!std::exchange(flipped, true))
        const_cast<std::byte&>(std::as_bytes(std::span(array)).back()) ^= std::byte{1};
    });
  };
  bool saved_unchecked = false;
  rig.run([&] {
    saved_unchecked |= rig.troubles.empty() && rig.progress && rig.progress->position.step > 0;
    return false;
  });
  sweep::round_observer() = {};
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_THAT(rig.troubles[0].cause, ::testing::HasSubstr("tables of cells"));
  EXPECT_FALSE(saved_unchecked);
  EXPECT_TRUE(rig.outcome);
}

TEST(RegisterFlips, InTheTablesOfCellsSpareTheSavesIfOneBitShows) {
  Rig calm(two_beats(JobKind::gradient), 1);
  calm.run();
  for (const std::byte bits : {std::byte{1}, std::byte{3}}) {
    Rig rig(two_beats(JobKind::gradient), 1);
    bool flipped = false;
    sweep::round_observer() = [&](const sweep::ComputedRound& round) {
      if (!rig.progress || rig.progress->position.phase != Phase::reverse) return;
      round.cells.for_each_array([&](const auto& array) {
        if (!std::exchange(flipped, true))
          const_cast<std::byte&>(std::as_bytes(std::span(array)).back()) ^= bits;
      });
    };
    rig.run();
    sweep::round_observer() = {};
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_EQ(rig.troubles[0].spares_saves, bits == std::byte{1});
    EXPECT_EQ(rig.outcome.value().digest.sum, calm.outcome.value().digest.sum);
  }
}

TEST(RegisterFlips, AreCaughtInTheBoxOfABlocksCells) {
  Rig rig(two_beats(JobKind::forward), 1);
  bool flipped = false;
  sweep::round_observer() = [&](const sweep::ComputedRound& round) {
    if (!std::exchange(flipped, true)) const_cast<Box&>(round.cells.owned()).hi[2] ^= 2;
  };
  rig.run();
  sweep::round_observer() = {};
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_THAT(rig.troubles[0].cause, ::testing::HasSubstr("tables of cells"));
  EXPECT_TRUE(rig.outcome);
}

TEST(RegisterFlips, InAnArraysNameDoNotGetTheJobRefused) {
  Rig calm(two_beats(JobKind::gradient), 1);
  calm.run();
  Rig rig(two_beats(JobKind::gradient), 1);
  sweep::registers_observer() = [flipped = false](const Fields& registers) mutable {
    const auto found = registers.find("observed_1");
    if (found != registers.end() && !std::exchange(flipped, true))
      const_cast<char&>(found->first.back()) ^= 2;
  };
  rig.run();
  sweep::registers_observer() = {};
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, calm.outcome.value().digest);
}

TEST(RegisterFlips, AreCaughtInAForwardJob) {
  expect_caught(flip_registers(two_beats(JobKind::forward), swept(100)),
                {"activation_0", "activation_1"});
}

TEST(RegisterFlips, AreCaughtInAFitsFieldsAndHistory) {
  expect_caught(flip_registers(two_beats(JobKind::fit), swept(200)),
                {"iterate", "level", "sigma_l", "fibre_x", "grad_sigma_l"});
}

// The smoother's vectors rest while each of its sweeps waits for ghosts.
TEST(RegisterFlips, AreCaughtInTheSmoothersVectorsBetweenItsSweeps) {
  CutJob job = two_beats(JobKind::fit);
  fit::Settings& settings = job.job.fit;  // Only a preconditioned search has such a matrix.
  settings.staged = settings.automatic = true;
  settings.timed_beats = 2;
  settings.iterations = 16;
  Rig calm(job, 3);
  calm.run();

  for (const char* name :
       {fit::pivot_name, fit::source_name, fit::solution_name, fit::change_name}) {
    SCOPED_TRACE(name);
    const Fields* registers = nullptr;
    sweep::registers_observer() = [&](const Fields& of_block) {
      if (registers == nullptr) registers = &of_block;
    };
    Rig rig(job, 3);
    rig.run([&] {
      return registers != nullptr && registers->contains(fit::pivot_name) &&
             registers->contains(name == fit::pivot_name ? name : fit::change_name);
    });
    sweep::registers_observer() = {};
    ASSERT_FALSE(rig.outcome);
    auto& value = const_cast<double&>(registers->at(name).back());
    value = std::bit_cast<double>(std::bit_cast<std::uint64_t>(value) ^ 1ULL << 50);
    rig.run();
    EXPECT_EQ(rig.outcome.value_or(Outcome()).digest, calm.outcome.value().digest);
    EXPECT_EQ(rig.troubles.size(), 1U);
  }
}

}  // namespace
}  // namespace adhex::testing
