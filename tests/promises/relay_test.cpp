// Edges and corners may travel with the faces. No bit and no receipt depends on that.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "promises/rig.hpp"
#include "worker/router.hpp"

namespace adhex::testing {
namespace {

struct ForceRelaying {
  explicit ForceRelaying(bool on) { setenv("ADHEX_RELAY", on ? "1" : "0", 1); }
  ~ForceRelaying() { unsetenv("ADHEX_RELAY"); }
  ForceRelaying(const ForceRelaying&) = delete;
  ForceRelaying& operator=(const ForceRelaying&) = delete;
};

/// Counts the packets of ghosts, and loses those that `loses` picks.
struct Packets {
  explicit Packets(Rig& rig) {
    rig.world.network.tap = [this](sim::Message& packet) {
      if (packet.channel != Channel::ghosts) return true;
      peers[packet.from].insert(packet.to);
      const worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
      const auto* delivery = std::get_if<worker::Delivery>(&decoded.body);
      if (delivery == nullptr) return true;
      ++count;
      return !loses(*delivery);
    };
  }
  std::size_t most_peers() const {
    std::size_t most = 0;
    for (const auto& [node, others] : peers) most = std::max(most, others.size());
    return most;
  }

  std::function<bool(const worker::Delivery&)> loses = [](const auto&) { return false; };
  std::uint64_t count = 0;
  std::map<NodeName, std::set<NodeName>> peers;
};

void expect_outcome_of_one_node(Rig& rig, const Scene& scene) {
  rig.run();
  const Outcome alone = outcome_of(scene);
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome->digest, alone.digest);
  EXPECT_EQ(rig.outcome->receipt, alone.receipt);
}

const Scene sleepy_bar{.grid = {{24, 24, 128}, {0.25, 0.27, 0.23}},
                       .blocks = {3, 3, 4},
                       .round_steps = 4,
                       .steps = 403,
                       .resources = {.save_every = 92},
                       .sleeps = true};

TEST(Relaying, ABlockSendsOnePacketForEachFace) {
  std::map<bool, std::uint64_t> counts;
  for (const bool relays : {false, true}) {
    const ForceRelaying force(relays);
    Rig rig(cut({}), 27);
    const Packets packets(rig);
    expect_outcome_of_one_node(rig, {});
    EXPECT_EQ(packets.most_peers(), relays ? 6U : 26U);
    counts[relays] = packets.count;
  }
  // Of the 316 messages of 3 x 3 x 3 blocks, 108 are faces.
  EXPECT_NEAR(static_cast<double>(counts[true]) / static_cast<double>(counts[false]), 108.0 / 316,
              0.01);
}

TEST(Relaying, ANodeThatDoesNotRelayGathersItsBlocksPackets) {
  const ForceRelaying force(false);
  std::vector<std::uint32_t> in_turn(27);
  for (std::uint32_t block = 0; block < in_turn.size(); ++block) in_turn[block] = block % 2;
  Rig rig(cut({}), 2);
  Packets packets(rig);
  std::set<std::tuple<BlockId, std::size_t, std::uint64_t>> exchanges;  // Each went alone.
  packets.loses = [&](const worker::Delivery& delivery) {
    for (const halo::Message& message : delivery.messages) {
      const halo::Occasion& occasion = message.name.occasion;
      exchanges.emplace(message.name.source, occasion.lane(), occasion.place);
    }
    return false;
  };
  rig.assign(in_turn);
  expect_outcome_of_one_node(rig, {});
  EXPECT_LT(3 * packets.count, exchanges.size());
}

TEST(Relaying, IsChosenForSmallMachinesWithManyPeers) {
  const Scene scene{.grid = {{20, 20, 20}, {0.25, 0.27, 0.23}}, .blocks = {5, 5, 5}, .steps = 8};
  std::vector<std::uint32_t> two_apart(125);
  for (std::uint32_t block = 0; block < two_apart.size(); ++block) two_apart[block] = block % 63;
  for (const int threads : {1, 4}) {
    Rig rig(cut(scene), 63, 1, threads);
    const Packets packets(rig);
    rig.assign(two_apart);
    expect_outcome_of_one_node(rig, scene);
    EXPECT_EQ(packets.most_peers() <= 12, threads == 1);
  }
}

TEST(Relaying, ALostPacketIsSentAgainWholeAndOpensNoLink) {
  const ForceRelaying force(true);
  Rig rig(cut({}), 27);
  Packets packets(rig);
  packets.loses = [&](const auto&) { return packets.count % 997 == 0; };
  expect_outcome_of_one_node(rig, {});
  EXPECT_EQ(packets.most_peers(), 6U);
}

TEST(Relaying, WhatIsLostWithoutAFaceComesFromItsSource) {
  const ForceRelaying force(true);
  Rig rig(cut({}), 27);
  int lost = 0;
  rig.world.network.tap = [&](sim::Message& packet) {
    if (packet.channel != Channel::ghosts || packet.to != "n13" || packet.from == "n0") return true;
    worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
    if (auto* delivery = std::get_if<worker::Delivery>(&decoded.body)) {
      lost += static_cast<int>(std::erase_if(delivery->messages, [](const halo::Message& message) {
        return message.name.source == 0 && message.name.occasion.step == 20;
      }));
    }
    packet.bytes = worker::encode_ghosts(decoded);
    return true;
  };
  expect_outcome_of_one_node(rig, {});
  EXPECT_GE(lost, 2);
}

TEST(Relaying, AnyPartitionAndPlacementGivesTheSameBits) {
  const ForceRelaying force(true);
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    const Scene scene = seed % 8 == 0 ? sleepy_bar : random_scene(seed);
    CutJob job = cut(scene);
    std::mt19937_64 random(seed);
    std::vector<std::uint32_t> node_of_block(job.job.problem.blocks.size());
    const auto nodes =
        static_cast<std::uint32_t>((node_of_block.size() + seed % 3) / (1 + seed % 3));
    for (std::uint32_t block = 0; block < node_of_block.size(); ++block)
      node_of_block[block] = block % nodes;
    std::ranges::shuffle(node_of_block, random);
    Rig rig(std::move(job), static_cast<int>(nodes), seed);
    if (seed % 2 == 1) rig.memory = 3 * rig.largest_footprint().ample;
    Packets packets(rig);
    packets.loses = [&](const auto&) { return random() % 1000 == 0; };
    rig.assign(node_of_block);
    expect_outcome_of_one_node(rig, scene);
  }
}

TEST(Relaying, NodesNeedNotAgreeOnIt) {
  std::optional<ForceRelaying> force;
  Rig rig(cut({}), 27);
  std::map<bool, int> edges;  // By whether they went straight to their targets.
  int sent = 0;
  rig.world.network.tap = [&](sim::Message& packet) {
    // A node chooses as it begins its epoch, and then greets its neighbours.
    force.emplace(++sent % 3 != 0);
    if (packet.channel != Channel::ghosts) return true;
    const worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
    if (const auto* delivery = std::get_if<worker::Delivery>(&decoded.body)) {
      for (const halo::Message& message : delivery->messages) {
        const halo::Name& name = message.name;
        if (std::ranges::count(name.direction, 0) < 2 &&
            packet.from == fmt::format("n{}", name.source))
          ++edges[packet.to == fmt::format("n{}", name.target)];
      }
    }
    return true;
  };
  expect_outcome_of_one_node(rig, {});
  EXPECT_GT(edges[false], 1000);
  EXPECT_GT(edges[true], 1000);
}

TEST(Relaying, AStopThatRestartsChangesNoBit) {
  const ForceRelaying force(true);
  Rig rig(cut(sleepy_bar), 36);
  rig.run([&] { return rig.progress && rig.progress->position.phase == Phase::reverse; });
  rig.restart(17);
  rig.assign();
  expect_outcome_of_one_node(rig, sleepy_bar);
}

}  // namespace
}  // namespace adhex::testing
