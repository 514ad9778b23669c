// Beats that run side by side give the bits and the receipt of beats that run one after another.
#include <gtest/gtest.h>

#include "promises/rig.hpp"
#include "support/sweeps.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

Scene beats(int count, JobKind kind = JobKind::gradient) {
  return {.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
          .blocks = {2, 2, 1},
          .steps = 91,
          .kind = kind,
          .electrodes = {{{6, 4, 5}, 0, {0.5, 0.25, 0.75}, 3, 1}, {{2, 7, 1}, 1, {0, 1, 0}, 2, 2}},
          .beats = count,
          .fit_offset = true,
          .resources = {.save_every = 14}};
}

void expect_same(const Rig& rig, const Outcome& serial) {
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, serial.digest);
  EXPECT_EQ(rig.outcome->receipt, serial.receipt);
  EXPECT_EQ(rig.outcome->computed_cells, serial.computed_cells);
  ASSERT_EQ(rig.outcome->beats.size(), serial.beats.size());
  for (std::size_t beat = 0; beat < serial.beats.size(); ++beat) {
    EXPECT_EQ(rig.outcome->beats[beat].fields(), serial.beats[beat].fields());
  }
}

void run_to(Rig& rig, int beat, Phase phase, int step) {
  rig.run([&] {
    const Position at = rig.progress ? rig.progress->position : Position();
    return at.beat == beat && at.phase == phase && at.step == step;
  });
  ASSERT_FALSE(rig.outcome || rig.refusal);
}

TEST(Teams, TheirNumberChangesNoBit) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    for (const int count : {3, 5}) {
      const Outcome serial = outcome_of(beats(count, kind));
      for (const int teams : {2, 3}) {
        SCOPED_TRACE(fmt::format("kind {}, {} beats, {} teams", int(kind), count, teams));
        Rig rig(cut(beats(count, kind)), 3);
        rig.teams = teams;
        rig.run();
        expect_same(rig, serial);
        EXPECT_TRUE(rig.troubles.empty());
      }
    }
  }
}

TEST(Teams, GoOnFromASaveInReverseWithAnyNumber) {
  const Outcome serial = outcome_of(beats(5));
  for (const int teams : {1, 2, 3}) {
    SCOPED_TRACE(teams);
    Rig rig(cut(beats(5)), 3);
    rig.teams = 2;
    run_to(rig, 2, Phase::reverse, 42);
    EXPECT_EQ(rig.standing().beats_at_once, 2);
    rig.teams = teams;
    rig.assign();
    rig.run();
    expect_same(rig, serial);
    ASSERT_EQ(rig.outcome->recoveries.size(), 1U);
    EXPECT_EQ(rig.outcome->recoveries[0].saved.fields(),
              Position(0, 2, Phase::reverse, 42).fields());
  }
}

TEST(Teams, FewerGoOnWithEveryBeatFromItsSavedStep) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    const Outcome serial = outcome_of(beats(5, kind));
    Rig rig(cut(beats(5, kind)), 3);
    rig.teams = 5;
    const bool forward = kind == JobKind::forward;
    run_to(rig, 0, forward ? Phase::forward : Phase::reverse, 42);
    const int saved_tick = forward ? 21 : 2 * rig.job.problem.rounds() - 21;
    std::map<int, int> first_ticks;
    sweep::round_observer() = [&](const sweep::ComputedRound& round) {
      if (round.evaluation > 0 || round.epoch == 1) return;
      int& first = first_ticks.try_emplace(round.beat.beat, round.tick).first->second;
      first = std::min(first, round.tick);
    };
    for (Epoch epoch = 2; !rig.outcome && !rig.refusal; ++epoch) {
      rig.teams = std::array{1, 2, 3, 2, 1}[epoch % 5];
      rig.restart(epoch % 3);
      rig.assign();
      rig.run([&] { return rig.progress->epoch == epoch; });
    }
    sweep::round_observer() = {};
    expect_same(rig, serial);
    EXPECT_TRUE(rig.troubles.empty());
    EXPECT_EQ(first_ticks.size(), 5U);
    for (const auto& [beat, tick] : first_ticks) EXPECT_EQ(tick, saved_tick) << beat;
  }
}

TEST(Teams, FewerGoOnFromASaveWhoseRecordIsLarge) {
  Rig rig(cut(beats(3)), 3);
  rig.teams = 3;
  run_to(rig, 0, Phase::reverse, 42);
  // An unused name stands in for the checksums of thousands of blocks.
  rig.progress->manifest.placements.at(1).nodes.emplace_back(3 << 20, 'x');
  std::set<int> reversed;
  sweep::round_observer() = [&](const sweep::ComputedRound& round) {
    if (round.epoch == 1) return;
    EXPECT_NE(round.pass, halo::Pass::forward);
    reversed.insert(round.beat.beat);
  };
  rig.teams = 1;
  rig.assign();
  rig.run();
  sweep::round_observer() = {};
  EXPECT_EQ(reversed.size(), 3U);
  expect_same(rig, outcome_of(beats(3)));
}

TEST(Teams, ABeatThatWasLeftOverBeginsAgainIfItsSaveIsLost) {
  const Outcome serial = outcome_of(beats(3));
  for (const char* item : {"adjoint", "state.14"}) {
    Rig rig(cut(beats(3)), 3);
    rig.teams = 3;
    run_to(rig, 0, Phase::reverse, 42);
    rig.lose(item, 2);
    rig.teams = 1;
    rig.assign();
    rig.run();
    expect_same(rig, serial);
    EXPECT_EQ(rig.troubles.size(), 1U);
  }
}

TEST(Teams, TheLossOfALeftOverSaveCostsTheBeatBeforeNothing) {
  Rig rig(cut(beats(2)), 3);
  rig.teams = 2;
  run_to(rig, 0, Phase::reverse, 70);
  rig.lose("adjoint", 1);
  rig.teams = 1;
  rig.assign();
  rig.run();
  expect_same(rig, outcome_of(beats(2)));
  const Position saved = rig.outcome.value().recoveries.back().saved;
  EXPECT_EQ(saved.phase, Phase::reverse);
  EXPECT_LT(saved.step, 70);
}

TEST(Teams, MayChangeAfterEverySave) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    const Outcome serial = outcome_of(beats(4, kind));
    for (std::uint64_t seed = 0; seed < swept(3); ++seed) {
      sim::Random random(seed);
      Rig rig(cut(beats(4, kind)), 3, seed);
      for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
        rig.teams = random.chance(0.1) ? 1 : random.between(2, 4);
        rig.assign();
        rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
      }
      expect_same(rig, serial);
      EXPECT_TRUE(rig.troubles.empty());
    }
  }
}

/// Eight nodes, with a block each. The second team's are four times as slow.
void slow_down(Rig& rig) {
  for (int node = 0; node < 8; ++node) {
    rig.world.host(fmt::format("n{}", node)).slowness = node < 4 ? 10'000 : 40'000;
  }
}

TEST(Teams, GoOnAfterOneOfThemLosesANode) {
  const Outcome serial = outcome_of(beats(3));
  for (const int beat : {0, 2}) {
    Rig rig(cut(beats(3)), 8);
    rig.teams = 2;
    slow_down(rig);
    rig.assign({0, 1, 2, 3, 4, 5, 6, 7});
    run_to(rig, beat, Phase::forward, 42);
    rig.run([&] { return rig.standing().position.step >= 48; });
    rig.restart(5);
    rig.assign({0, 1, 2, 3, 4, 1, 6, 7});
    rig.run();
    expect_same(rig, serial);
    EXPECT_EQ(rig.outcome->recoveries.at(0).saved.beat, beat);
  }
}

TEST(Teams, SurviveFaultsAndRegroupingsAtAnyInstant) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    const Outcome serial = outcome_of(beats(3, kind));
    for (std::uint64_t seed = 0; seed < swept(8); ++seed) {
      SCOPED_TRACE(seed);
      sim::Random random(seed);
      Rig rig(cut(beats(3, kind)), 8, seed);
      slow_down(rig);
      std::vector<std::uint32_t> nodes{0, 1, 2, 3, 4, 5, 6, 7};
      for (int fault = 0; fault < 10 && !rig.outcome && !rig.refusal; ++fault) {
        if (random.chance(0.4)) nodes.resize(4 * random.between(1, 3), random.below(8));
        nodes[1 + random.below(nodes.size() - 1)] = random.below(8);
        if (random.chance(0.5)) rig.restart(random.below(8));
        rig.assign(nodes);
        const Duration until = rig.world.now() + random.up_to(std::chrono::seconds(30));
        rig.run([&] { return rig.world.now() > until; });
      }
      rig.run();
      expect_same(rig, serial);
      EXPECT_TRUE(rig.troubles.empty());
    }
  }
}

TEST(Teams, OneThatLagsStillHasItsStepsSaved) {
  Scene scene = beats(2);
  scene.steps = 1000;
  scene.resources = {};
  Rig rig(cut(scene), 8);
  rig.teams = 2;
  slow_down(rig);
  std::set<std::uint32_t> saves;
  rig.run([&] {
    if (rig.progress) saves.insert(rig.progress->save);
    return false;
  });
  ASSERT_TRUE(rig.outcome);
  EXPECT_GT(rig.outcome->seconds, 300);
  EXPECT_LT(rig.outcome->seconds / static_cast<double>(saves.size()), 45);
}

TEST(Teams, FallBackWhenAnItemIsLost) {
  const Outcome serial = outcome_of(beats(4));
  for (const auto& [item, team] : {std::pair("adjoint", 1), std::pair("state.14", 1),
                                   std::pair("activation_1", 0), std::pair("grad_sigma_t", 0)}) {
    SCOPED_TRACE(item);
    Rig rig(cut(beats(4)), 3);
    rig.teams = 2;
    run_to(rig, 2, Phase::reverse, 42);
    rig.lose(item, team);
    rig.assign();
    rig.run();
    expect_same(rig, serial);
    EXPECT_EQ(rig.troubles.size(), 1U);
  }
}

}  // namespace
}  // namespace adhex::testing
