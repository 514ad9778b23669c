// Faults round a block of one tile, whose 26 neighbours wake and freeze at different times.
#include <gtest/gtest.h>

#include <set>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "worker/router.hpp"

namespace adhex::testing {
namespace {

using halo::Message;
using halo::Pass;

constexpr Box directions{{-1, -1, -1}, {2, 2, 2}};
constexpr BlockId middle = 8 * 9 + 4;

/// A rod leads from the stimulus to a cube that reaches two cells into the middle's neighbours.
Scene cube(JobKind kind = JobKind::gradient) {
  return {.grid = {{80, 24, 24}, {0.25, 0.27, 0.23}},
          .blocks = {10, 3, 3},
          .round_steps = 8,
          .steps = 1400,
          .kind = kind,
          .tissue =
              [](Index c) {
                return Box{{0, 9, 9}, {62, 15, 15}}.contains(c) ||
                       Box{{62, 6, 6}, {74, 18, 18}}.contains(c);
              },
          .stimuli = {{.shape = model::Stimulus::Shape::box,
                       .hi = {1.3, 9, 9},
                       .end_step = 40,
                       .amplitude = 0.5}},
          .resources = {.save_every = 32},
          .sleeps = true};
}

/// Visits the messages to the middle block, except those of an epoch that has ended.
void tap(Rig& rig, const std::function<void(Message&)>& visit) {
  rig.world.network.tap = [visit, &rig](sim::Message& packet) {
    if (packet.channel != Channel::ghosts) return true;
    worker::GhostPacket decoded = worker::decode_ghosts(packet.bytes);
    auto* delivery = std::get_if<worker::Delivery>(&decoded.body);
    if (delivery == nullptr || decoded.epoch <= rig.troubles.size()) return true;
    for (Message& message : delivery->messages) {
      if (message.name.target == middle) visit(message);
    }
    packet.bytes = worker::encode_ghosts(decoded);
    return true;
  };
}

/// One block for each node, so that every message is on the network.
int nodes() { return static_cast<int>(cut(cube()).job.problem.blocks.size()); }

/// A link to the middle block, in one pass.
using Link = std::pair<Pass, std::size_t>;
Link link_of(const Message& message) {
  return {message.name.occasion.pass, directions.index(message.name.direction)};
}

struct Calm {
  Calm() {
    Rig rig(cut(cube()), nodes());
    tap(rig, [&](const Message& message) {
      const Pass pass = message.name.occasion.pass;
      if (message.tally.count == 0 || (pass != Pass::forward && pass != Pass::reverse)) return;
      awake[link_of(message)].insert(message.name.occasion.step);
    });
    rig.run();
    outcome = rig.outcome.value();
  }

  Outcome outcome;
  std::map<Link, std::set<int>> awake;  ///< The steps at which a link carries values.
};

void expect_result(const Rig& rig, const Calm& calm) {
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, calm.outcome.digest);
  EXPECT_EQ(rig.outcome->receipt, calm.outcome.receipt);
}

/// Harms each link's first message after its tile wakes and its last before it freezes, in both
/// passes, one in each epoch.
void expect_each_is_noticed(const std::function<void(Message&)>& harm) {
  const Calm calm;
  std::set<std::pair<Link, int>> victims;
  for (const auto& [link, steps] : calm.awake) {
    ASSERT_GT(*steps.begin(), 0);
    ASSERT_LT(*steps.rbegin(), cube().steps - band::period_steps);
    victims.insert({{link, *steps.begin()}, {link, *steps.rbegin()}});
  }
  const std::size_t count = victims.size();
  ASSERT_EQ(count, 26U * 2 * 2);
  Rig rig(cut(cube()), nodes());
  rig.most_troubles = count + 1;
  tap(rig, [&](Message& message) {
    if (rig.troubles.size() + victims.size() < count) return;
    if (victims.erase({link_of(message), message.name.occasion.step}) > 0) harm(message);
  });
  rig.run();
  EXPECT_EQ(victims.size(), 0U);
  EXPECT_EQ(std::ranges::count(rig.troubles, true, &Trouble::unsound), count);
  expect_result(rig, calm);
}

TEST(BandFaults, NoLinkPassesForAsleepAsItsTileWakesOrFreezes) {
  expect_each_is_noticed([](Message& message) {
    message.tally = {};
    message.values = {};
    message.coded = false;
  });
}

TEST(BandFaults, NorForAnotherMask) {
  expect_each_is_noticed([](Message& message) { message.mask_hash ^= 1; });
}

TEST(BandFaults, ABugInTheAddingLoopIsRefusedInEachDirection) {
  constexpr std::array bugs{"add-drops", "add-repeats", "add-alters"};
  for (int place = 0; place < 27; ++place) {
    if (directions.cell(place) == Index{}) continue;
    const PlantBug plant(bugs[(place + place / 3 + place / 9) % 3], place);
    Rig rig(cut(cube()), 1);
    rig.most_troubles = 1;
    rig.run();
    ASSERT_FALSE(rig.outcome) << place;
    EXPECT_NE(rig.refusal->find("was not applied as it was sent"), std::string::npos);
  }
}

TEST(BandFaults, ACrashAfterEverySaveChangesNothingThoughGhostsAndSleepersArePoisoned) {
  const Calm calm;
  const PlantBug plant("poison-ghosts");
  Rig rig(cut(cube()), 4);
  Epoch epoch = 1;
  for (; !rig.outcome && !rig.refusal; ++epoch) {
    if (epoch > 1) rig.restart(epoch % 4);
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  EXPECT_GT(epoch, 30U);
  expect_result(rig, calm);
}

TEST(BandFaults, TheInnerProductTestsHoldThoughGhostsAndSleepersArePoisoned) {
  const PlantBug plant("poison-ghosts");
  const Outcome outcome = outcome_of(cube(JobKind::verify), 3);
  ASSERT_EQ(outcome.checks.size(), 8U);
  for (const Check& check : outcome.checks) EXPECT_TRUE(check.passed) << check.name;
  EXPECT_LT(outcome.beats.at(0).computed_share, 0.8);
}

}  // namespace
}  // namespace adhex::testing
