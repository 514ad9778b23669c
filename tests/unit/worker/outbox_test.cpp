#include "worker/outbox.hpp"

#include <gmock/gmock.h>

#include <random>

namespace adhex::worker {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

/// Three blocks here. Each target's id is that of its node, and all three have sent to node 1.
struct GatheringOutbox : ::testing::Test {
  GatheringOutbox() {
    for (BlockId block = 0; block < senders.size(); ++block) end_task(block, {1}, 0);
  }

  /// Returns the source and the target of each message that leaves.
  std::vector<std::pair<BlockId, BlockId>> end_task(BlockId block,
                                                    const std::vector<BlockId>& targets,
                                                    std::uint64_t place,
                                                    halo::Pass pass = halo::Pass::forward) {
    std::vector<halo::Message> messages;
    messages.reserve(targets.size());
    for (const BlockId target : targets)
      messages.push_back(
          {.name = {{.place = place, .pass = pass}, block, target}, .values = values});
    std::vector<std::pair<BlockId, BlockId>> left;
    for (const halo::Message& message : outbox.pass(senders.at(block), std::move(messages)))
      left.emplace_back(message.name.source, message.name.target);
    return left;
  }

  Outbox outbox{{0, 1, 2, 3}};
  std::array<Outbox::Sender, 3> senders;
  Bytes values;
};

TEST_F(GatheringOutbox, ARoundLeavesWithItsLastBlock) {
  for (Outbox::Sender& sender : senders) outbox.expect(sender, {0, 1});
  EXPECT_THAT(end_task(0, {1, 2}, 1), ElementsAre(std::pair(0, 2)));  // No other sends to node 2.
  EXPECT_THAT(end_task(1, {1}, 1), IsEmpty());
  EXPECT_THAT(end_task(2, {1}, 1),
              UnorderedElementsAre(std::pair(0, 1), std::pair(1, 1), std::pair(2, 1)));
}

TEST_F(GatheringOutbox, NothingWaitsForALaterRoundOrAnotherLane) {
  outbox.expect(senders[1], {0, 2});
  EXPECT_EQ(end_task(0, {1}, 1).size(), 1U);
  EXPECT_EQ(end_task(0, {1}, 5, halo::Pass::reverse).size(), 1U);
  EXPECT_THAT(end_task(0, {1}, 3), IsEmpty());
}

TEST_F(GatheringOutbox, ATaskThatSendsNothingStillLetsGo) {
  outbox.expect(senders[1], {0, 1});
  EXPECT_THAT(end_task(0, {1}, 1), IsEmpty());
  EXPECT_THAT(end_task(1, {}, 1), ElementsAre(std::pair(0, 1)));
}

TEST_F(GatheringOutbox, ManyBytesLeaveAtOnce) {
  values = Bytes::adopt(std::string(Outbox::most_held / 2, 'x'));
  outbox.expect(senders[2], {0, 1});
  EXPECT_THAT(end_task(0, {1}, 1), IsEmpty());
  EXPECT_EQ(end_task(1, {1}, 1).size(), 2U);
}

TEST_F(GatheringOutbox, HoldsNothingWhileNoBlockIsDue) {
  std::mt19937 random(1);
  std::set<BlockId> due;
  std::size_t held = 0;
  for (int event = 0; event < 10'000; ++event) {
    const BlockId block = random() % senders.size();
    if (!due.contains(block) && random() % 2 == 0) {
      due.insert(block);
      outbox.expect(senders.at(block), {random() % 2, random() % 3});
      continue;
    }
    std::vector<BlockId> targets(random() % 3);
    for (BlockId& target : targets) target = 1 + random() % 3;
    const auto pass = random() % 2 == 0 ? halo::Pass::forward : halo::Pass::reverse;
    held += targets.size() - end_task(block, targets, random() % 3, pass).size();
    due.erase(block);
    ASSERT_TRUE(!due.empty() || held == 0) << event;
  }
}

}  // namespace
}  // namespace adhex::worker
