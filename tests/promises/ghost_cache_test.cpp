// Blocks recompute from the ghosts that they first received, and links that sleep are silent.
// Whatever a cache holds or has lost, the bits are the same.
#include <gtest/gtest.h>

#include "promises/rig.hpp"
#include "worker/router.hpp"

namespace adhex::testing {
namespace {

using halo::Pass;

Scene bar(bool sleeps = true) {
  return {.grid = {{160, 16, 8}, {0.25, 0.27, 0.23}},
          .blocks = {5, 2, 1},
          .round_steps = 4,
          .steps = 1203,
          .resources = {.save_every = 172},
          .sleeps = sleeps};
}

const std::vector<std::uint32_t> one_each{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};

/// Counts what crosses the network.
struct Traffic {
  explicit Traffic(Rig& rig) {
    rig.world.network.tap = [this](sim::Message& packet) {
      if (packet.channel != Channel::ghosts) return true;
      const worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
      const auto* delivery = std::get_if<worker::Delivery>(&decoded.body);
      for (const halo::Message& message : delivery != nullptr ? delivery->messages : none) {
        ++messages[message.name.occasion.pass];
        values[message.name.occasion.pass] += message.tally.count;
        if (message.name.occasion.pass == Pass::recomputation && message.tally.count > 0)
          sent_again_to.insert(message.name.target);
      }
      return true;
    };
  }

  const std::vector<halo::Message> none;
  std::map<Pass, std::uint64_t> messages;
  std::map<Pass, std::uint64_t> values;
  std::set<BlockId> sent_again_to;
};

void expect_calm_end(Rig& rig, bool sleeps = true) {
  rig.run();
  const Outcome calm = outcome_of(bar(sleeps));
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome->digest, calm.digest);
  EXPECT_EQ(rig.outcome->receipt, calm.receipt);
}

bool has_saved_reverse_step(const Rig& rig, int step) {
  return rig.progress && rig.progress->position.phase == Phase::reverse &&
         rig.progress->position.step <= step;
}

TEST(GhostCache, RecomputationSendsNothingAndSleepingLinksLittle) {
  std::map<bool, std::map<Pass, std::uint64_t>> messages;
  for (const bool sleeps : {false, true}) {
    Rig rig(cut(bar(sleeps)), 10);
    Traffic traffic(rig);
    expect_calm_end(rig, sleeps);
    EXPECT_EQ(traffic.messages[Pass::recomputation], 0U);
    messages[sleeps] = traffic.messages;
  }
  EXPECT_LT(messages[true][Pass::forward], messages[false][Pass::forward] * 9 / 10);
  EXPECT_LT(messages[true][Pass::reverse], messages[false][Pass::reverse] * 8 / 10);
}

TEST(GhostCache, LinksThatAreStagesOfTheirOwnGiveTheSameBits) {
  Scene scene{.grid = {{64, 64, 72}, {0.25, 0.27, 0.23}}, .blocks = {2, 2, 1}, .round_steps = 4};
  scene.steps = 48;
  Rig split(cut(scene), 4);
  split.run();
  EXPECT_EQ(split.outcome.value().digest, outcome_of(scene).digest);
  scene.blocks = {1, 1, 1};
  Rig whole(cut(scene), 1);
  whole.run();
  const Values right = whole.output("grad_sigma_l");
  const double size = std::abs(std::ranges::max(right, {}, [](double x) { return std::abs(x); }));
  ASSERT_GT(size, 0);
  EXPECT_TRUE(std::ranges::equal(split.output("grad_sigma_l"), right, [&](double a, double b) {
    return std::abs(a - b) <= 1e-12 * size;
  }));
}

TEST(GhostCache, WhatFindsNoRoomIsSentAgain) {
  std::uint64_t before = std::numeric_limits<std::uint64_t>::max();
  for (const std::uint64_t more : {0, 300'000, 600'000}) {
    Rig rig(cut(bar(false)), 10);
    rig.memory = rig.largest_footprint().ample + more;
    Traffic traffic(rig);
    expect_calm_end(rig, false);
    EXPECT_GT(traffic.values[Pass::recomputation], 0U);
    EXPECT_LT(traffic.values[Pass::recomputation], before);
    before = traffic.values[Pass::recomputation];
  }
}

TEST(GhostCache, OnlyTheBlockThatWasLostIsSentItsGhostsAgain) {
  for (const bool in_reverse : {false, true}) {
    Rig rig(cut(bar()), 10);
    const Traffic traffic(rig);
    rig.assign(one_each);
    rig.run([&] {
      return in_reverse ? has_saved_reverse_step(rig, 900)
                        : rig.progress && rig.progress->position.step >= 600;
    });
    rig.restart(3);
    rig.assign(one_each);
    expect_calm_end(rig);
    EXPECT_EQ(traffic.sent_again_to, std::set<BlockId>{3});
  }
}

TEST(GhostCache, GivesWayToTheScheduleWhenMemoryShrinks) {
  Rig rig(cut(bar()), 10);
  Traffic traffic(rig);
  rig.assign(one_each);
  rig.run([&] { return has_saved_reverse_step(rig, 900); });
  const Footprint block = rig.largest_footprint();
  rig.memory = block.ample - 3 * block.per_taped_round;
  rig.assign(one_each);
  expect_calm_end(rig);
  EXPECT_GT(traffic.values[Pass::recomputation], 0U);
}

TEST(GhostCache, EndsThatDisagreeOnWhatIsCachedGiveNoResult) {
  Rig rig(cut(bar()), 10);
  rig.most_troubles = 1;
  rig.world.network.tap = [](sim::Message& packet) {
    if (packet.channel != Channel::ghosts) return true;
    worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
    auto* delivery = std::get_if<worker::Delivery>(&decoded.body);
    if (delivery == nullptr || delivery->messages.empty()) return true;
    halo::Message& message = delivery->messages[0];
    if (message.name.occasion.pass == Pass::cached_rounds) message.signals = {};
    packet.bytes = worker::encode_ghosts(decoded);
    return true;
  };
  rig.run();
  EXPECT_FALSE(rig.outcome);
  EXPECT_TRUE(rig.troubles.at(0).unsound);
}

}  // namespace
}  // namespace adhex::testing
