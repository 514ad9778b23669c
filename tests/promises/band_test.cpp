// Sleeping tiles across blocks. Tiles wake and freeze on faces, edges and corners, and the bits
// depend on neither nodes nor crashes, nor the maps on the blocks.
#include <gtest/gtest.h>

#include <cmath>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "protocol/footprint.hpp"
#include "worker/router.hpp"

namespace adhex::testing {
namespace {

/// A bar that the front has not left when the run ends, with a hole across two blocks' edge.
Scene bar(Index blocks = {5, 2, 2}, int round_steps = 4) {
  return {.grid = {{157, 19, 16}, {0.25, 0.27, 0.23}},
          .blocks = blocks,
          .round_steps = round_steps,
          .steps = 1203,
          .tissue =
              [](Index c) {
                return !Box{{26, 3, 5}, {41, 12, 11}}.contains(c);
              },
          .resources = {.save_every = 172},
          .sleeps = true};
}

const Outcome& calm() {
  static const Outcome outcome = outcome_of(bar());
  return outcome;
}

double relative_error(const Values& found, const Values& right) {
  double error = 0;
  double size = 0;
  for (std::size_t i = 0; i < right.size(); ++i) {
    if (std::isnan(found[i]) != std::isnan(right[i])) return 1;
    if (std::isnan(right[i])) continue;
    error = std::max(error, std::abs(found[i] - right[i]));
    size = std::max(size, std::abs(right[i]));
  }
  return error / size;
}

bool ends_calmly(Rig& rig) {
  rig.run();
  return rig.outcome && rig.troubles.empty() && rig.outcome->digest == calm().digest &&
         rig.outcome->receipt == calm().receipt;
}

TEST(Band, TellsTheLeaderWhenEachBlockWasAwake) {
  Rig rig(cut(bar({5, 1, 1})), 2);
  rig.run();
  ASSERT_EQ(rig.awake.shares.size(), 5U * 16);
  double mean = 0;
  for (std::size_t block = 0; block < 5; ++block) mean += rig.awake.mean(block, 5) / 5;
  EXPECT_NEAR(mean, calm().computed_share(), 0.03);
  EXPECT_GT(rig.awake.shares.front(), 128);
  EXPECT_EQ(rig.awake.shares[32], 0);
  EXPECT_GT(rig.awake.shares[47], 128);
}

TEST(Band, GivesTheDenseResultForLessWorkInAnyBlocks) {
  Scene whole = bar({1, 1, 1}, 1);
  whole.sleeps = false;
  Rig dense(cut(whole), 1);
  dense.run();
  std::optional<Values> map;
  for (const Scene& scene : {bar({1, 1, 1}, 1), bar({20, 3, 2}, 8), bar({3, 1, 2}, 2)}) {
    Rig rig(cut(scene), std::min(scene.blocks[0], 3));
    rig.run();
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->dense_reruns, 0U);
    EXPECT_EQ(rig.outcome->computed_share(), calm().computed_share());
    for (const char* name : {"activation_0", "grad_sigma_l", "grad_sigma_t"}) {
      EXPECT_LT(relative_error(rig.output(name), dense.output(name)), 1e-12) << name;
    }
    EXPECT_EQ(relative_error(rig.output("activation_0"), map.value_or(rig.output("activation_0"))),
              0);
    map = rig.output("activation_0");
  }
  EXPECT_LT(calm().computed_share(), 0.6);
  EXPECT_LT(calm().effort.cell_steps, calm().effort.dense_cell_steps * 6 / 10);
  EXPECT_GT(calm().beats.at(0).unactivated, 0U);
}

TEST(Band, ACrashAfterEverySaveChangesNothing) {
  for (const bool little_memory : {false, true}) {
    Rig rig(cut(bar()), 4);
    const Footprint block = rig.largest_footprint();
    if (little_memory) rig.memory = 5 * (3 * block.least() + block.ample) / 4;
    Epoch epoch = 1;
    for (; !rig.outcome && !rig.refusal; ++epoch) {
      if (epoch > 1) rig.restart(epoch % 4);
      rig.assign();
      rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    }
    EXPECT_GT(epoch, 12U);
    EXPECT_TRUE(ends_calmly(rig));
  }
}

// The run is so short that following its paths round the hole takes many of its messages.
TEST(Band, NorDoesACrashAtAnyOtherMoment) {
  Scene scene = bar({5, 2, 1});
  scene.steps = 96;
  Rig whole(cut(scene), 3);
  int events = 0;
  whole.run([&] { return ++events < 0; });
  ASSERT_TRUE(whole.outcome);
  constexpr int moments = 40;
  for (int moment = 1; moment < moments; ++moment) {
    Rig rig(cut(scene), 3);
    int left = events * moment / moments;
    rig.run([&] { return --left < 0; });
    rig.restart(moment % 3);
    rig.assign();
    rig.run();
    ASSERT_TRUE(rig.outcome) << moment;
    EXPECT_EQ(rig.outcome->digest, whole.outcome->digest) << moment;
    EXPECT_EQ(rig.outcome->receipt, whole.outcome->receipt) << moment;
  }
}

// A chunk is coded against those before it, some of which then never reached a disk.
TEST(Band, ASaveAfterSomeThatWereGivenUpIsWhole) {
  Rig rig(cut(bar()), 2);
  std::set<std::pair<std::uint32_t, int>> turned_away;
  rig.turns_away = [&](const PieceId& piece) {
    const auto item = sweep::Item::named(piece.item.name);
    return item.kind == sweep::Item::Kind::chunk && item.number / schedule::fold_rounds % 4 == 2 &&
           piece.block % 2 == 0 && turned_away.emplace(piece.block, item.number).second;
  };
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  EXPECT_GE(turned_away.size(), 40U);
  EXPECT_TRUE(ends_calmly(rig));
}

TEST(Band, TheseTestsSeeATileThatWakesWithAStaleState) {
  calm();
  const PlantBug plant("tile-wakes-stale");
  Rig rig(cut(bar()), 2);
  EXPECT_FALSE(ends_calmly(rig));
}

TEST(Band, OnlyVerifysDenseRunSeesTilesThatFreezeEarly) {
  Scene scene = bar({2, 1, 1});
  scene.kind = JobKind::verify;
  scene.steps = 500;
  const PlantBug plant("tile-freezes-early");
  const Outcome outcome = outcome_of(scene, 2);
  ASSERT_EQ(outcome.checks.size(), 8U);
  for (const Check& check : outcome.checks) {
    if (check.name.starts_with("Taylor")) continue;
    EXPECT_NE(check.passed, check.name.starts_with("band")) << check.name << ": " << check.error;
  }
}

TEST(Band, ASaveThatLacksTilesOfTheGradientIsNeverUsed) {
  Rig rig(cut(bar()), 2);
  rig.most_troubles = 1;
  const PlantBug plant("save-forgets-tiles");
  rig.run([&] {
    return rig.progress && rig.progress->position.phase == Phase::reverse &&
           rig.progress->position.step < 900;
  });
  rig.assign();
  rig.run();
  EXPECT_FALSE(rig.outcome);
  EXPECT_EQ(rig.refusal, "the partial gradient is not what was saved");
}

/// Each harms the first message on the network that suits it, once tiles have begun to freeze.
TEST(Band, AMessageWithAnotherMaskIsNeverApplied) {
  using Harm = std::function<bool(halo::Message&)>;
  const Harm alters_a_signal = [](halo::Message& message) {
    auto signals = message.signals.to_vector<std::uint32_t>();
    if (signals.empty()) return false;
    signals.back() ^= 8;
    message.signals = Bytes::adopt(signals);
    return true;
  };
  const Harm drops_the_signals = [](halo::Message& message) {
    return !std::exchange(message.signals, {}).empty();
  };
  const Harm passes_for_sleep = [](halo::Message& message) {
    if (message.tally.count == 0 || message.name.occasion.pass != halo::Pass::reverse) return false;
    message = {message.name};
    return true;
  };
  for (const Harm& harm : {alters_a_signal, drops_the_signals, passes_for_sleep}) {
    Rig rig(cut(bar()), 4);
    bool harmed = false;
    rig.world.network.tap = [&](sim::Message& message) {
      if (harmed || message.channel != Channel::ghosts) return true;
      worker::GhostPacket packet = worker::decode_ghosts(message.bytes);
      auto* delivery = std::get_if<worker::Delivery>(&packet.body);
      if (delivery == nullptr || delivery->messages.at(0).name.occasion.step < 800) return true;
      harmed = std::ranges::any_of(delivery->messages, harm);
      message.bytes = worker::encode_ghosts(packet);
      return true;
    };
    rig.run();
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_TRUE(std::exchange(rig.troubles, {}).front().unsound);
    EXPECT_TRUE(ends_calmly(rig));
  }
}

/// Ends each epoch at its first save.
Outcome outcome_with_crashes(const CutJob& job, int teams) {
  Rig rig(job, 4);
  rig.teams = teams;
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  EXPECT_FALSE(rig.refusal) << rig.refusal.value_or("");
  return rig.outcome.value_or(Outcome());
}

// The front comes back along a wall. Only the thin one has tiles with tissue on both its sides.
TEST(Band, ASaveKeepsWhenEachTileLeftRest) {
  for (const int wall_begins : {8, 10}) {
    const Scene scene{
        .grid = {{200, 24, 1}, {0.25, 0.27, 0.23}},
        .blocks = {4, 1, 1},
        .round_steps = 8,
        .steps = 5200,
        .kind = JobKind::forward,
        .tissue = [=](Index c) { return c[0] > 180 || c[1] < wall_begins || c[1] >= 12; },
        .resources = {.save_every = 1200},
        .sleeps = true};
    const Outcome first = outcome_of(scene);
    const Outcome crashed = outcome_with_crashes(cut(scene), 1);
    EXPECT_EQ(first.dense_reruns, wall_begins == 8 ? 0U : 1U);
    EXPECT_EQ(crashed.dense_reruns, first.dense_reruns);
    EXPECT_EQ(crashed.digest, first.digest);
  }
}

TEST(Band, TheSecondConductivitysGradientOutlastsCrashesAndIsNotHandedOut) {
  Scene scene = bar({5, 2, 1});
  scene.steps = 400;
  scene.beats = 2;
  CutJob job = cut(scene);
  job.job.problem.parameters.at(1).differentiate = false;
  ASSERT_NE(gauged_conductivity(job.job), nullptr);
  Rig rig(job, 1);
  rig.run();
  ASSERT_TRUE(rig.outcome);
  EXPECT_EQ(rig.outcome->digests.at("grad_sigma_l"), outcome_of(scene).digests.at("grad_sigma_l"));
  EXPECT_FALSE(rig.outcome->digests.contains("grad_sigma_t"));
  for (const int teams : {1, 2}) {
    const Outcome crashed = outcome_with_crashes(job, teams);
    EXPECT_EQ(crashed.digest, rig.outcome->digest);
    EXPECT_EQ(crashed.receipt, rig.outcome->receipt);
  }
}

TEST(Band, ASmallGradientIsComputedAgainDenselyThoughNodesCrash) {
  Scene scene = bar({5, 2, 1});
  scene.steps = 400;
  scene.beats = 2;
  const PlantBug plant("gradient-is-small");
  const Outcome first = outcome_of(scene);
  EXPECT_EQ(first.dense_reruns, 2U);
  EXPECT_EQ(first.computed_share(), 1);
  for (const int teams : {1, 2}) {
    Rig rig(cut(scene), 4);
    rig.teams = teams;
    bool went_on_in_rerun = false;
    for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
      went_on_in_rerun |= rig.progress && rig.progress->position.evaluation == 1;
      rig.assign();
      rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    }
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_TRUE(went_on_in_rerun);
    EXPECT_EQ(rig.outcome->digest, first.digest);
    EXPECT_EQ(rig.outcome->receipt, first.receipt);
    EXPECT_EQ(rig.outcome->dense_reruns, 2U);
  }
}

// The leak is summed over the reverse pass, so each save there must hold its part.
TEST(Band, OneThatLeaksTooMuchIsGivenUpThoughNodesCrash) {
  Rig usual(cut(bar({5, 2, 1})), 2);
  usual.run();
  ASSERT_TRUE(usual.outcome);
  EXPECT_EQ(usual.outcome->dense_reruns, 0U);
  const PlantBug plant("band-is-narrow");
  const Outcome first = outcome_of(bar({5, 2, 1}));
  EXPECT_EQ(first.dense_reruns, 1U);
  EXPECT_GT(first.estimates.at(0).leak, 1);
  Rig rig(cut(bar({5, 2, 1})), 4);
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, first.digest);
  EXPECT_EQ(rig.outcome->receipt, first.receipt);
  EXPECT_LT(relative_error(rig.output("grad_sigma_l"), usual.output("grad_sigma_l")), 1e-12);
}

TEST(Band, ABeatWhosePremiseFailsIsRunAgainDenselyThoughNodesCrash) {
  Scene scene = bar({5, 2, 1});
  scene.steps = 400;
  scene.beats = 2;
  const PlantBug plant("premise-fails", 1);
  const Outcome first = outcome_of(scene);
  EXPECT_EQ(first.dense_reruns, 1U);
  EXPECT_LT(first.beats.at(0).computed_share, 1);
  EXPECT_EQ(first.beats.at(1).computed_share, 1);
  for (const int teams : {1, 2}) {
    Rig rig(cut(scene), 4);
    rig.teams = teams;
    for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
      rig.assign();
      rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    }
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, first.digest);
    EXPECT_EQ(rig.outcome->receipt, first.receipt);
    EXPECT_EQ(rig.outcome->dense_reruns, 1U);
  }
}

}  // namespace
}  // namespace adhex::testing
