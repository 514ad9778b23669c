// A node's word counts only for what it is about, and is repeated until the leader has it.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

class NodesWord : public ::testing::Test, public FakeCluster {
 protected:
  using Action = jobs::ChangeNode::Action;
  explicit NodesWord(int nodes = 4) : FakeCluster({.nodes = nodes, .keepers = 1}) {}

  void order(Action action) { ask(admin, jobs::ChangeNode{"n2", action}); }
  bool is_drained() { return ask(admin, jobs::GetCluster{}).nodes[2].note.starts_with("drained"); }
  void hold_back_offers() {
    world.network.tap = [this](const sim::Message& sent) {
      if (sent.channel != Channel::cluster) return true;
      control::Message message = control::decode_message(sent.bytes);
      if (const auto* wrapped = std::get_if<control::InLine>(&message))
        message = control::decode_message(wrapped->message);
      if (!std::holds_alternative<control::Join>(message)) return true;
      held.push_back(sent);
      return false;
    };
  }

  std::vector<sim::Message> held;
};

TEST_F(NodesWord, ThatItIsDrainedCountsForNoLaterDrain) {
  order(Action::drain);
  world.run_for(1s);
  ASSERT_TRUE(is_drained());
  hold_back_offers();
  order(Action::resume);
  order(Action::drain);
  world.run_for(1s);
  EXPECT_FALSE(is_drained());
  ASSERT_THROW(order(Action::forget), Failure);
  world.network.tap = {};
  world.run_for(3s);
  EXPECT_TRUE(is_drained());
}

TEST_F(NodesWord, ThatItIsDrainedCountsForNoLaterDrainIfItComesLate) {
  std::vector<sim::Message> earlier;
  world.network.tap = [&](const sim::Message& sent) {
    if (sent.from == "n2") earlier.push_back(sent);
    return true;
  };
  ask_once("n0", admin, jobs::ChangeNode{"n2", Action::drain});
  world.run_for(1s);
  ASSERT_TRUE(is_drained());
  world.network.tap = {};
  order(Action::resume);
  world.run_for(500ms);
  hold_back_offers();
  order(Action::drain);
  for (const sim::Message& message : earlier) world.deliver(message);
  world.run_for(100ms);
  EXPECT_FALSE(is_drained());
}

TEST_F(NodesWord, ThatItIsDrainedIsGivenToEachLeader) {
  order(Action::drain);
  world.run_for(1s);
  hold_back_offers();
  restart("n0");
  EXPECT_FALSE(is_drained());
  world.network.tap = {};
  world.run_for(3s);
  EXPECT_TRUE(is_drained());
}

class FirstMachinesWord : public NodesWord {
 protected:
  FirstMachinesWord() : NodesWord(1) {}
};

TEST_F(FirstMachinesWord, OfSecondCopiesIsRepeatedUntilItIsRecorded) {
  services("n0").copies = control::Copies::second_due;
  world.run_for(1s);
  add("n1");
  world.run_for(1s);
  int offers = 0;
  hold_back_offers();
  // The first is answered by a challenge, and the second is the answer to that.
  world.network.tap = [&, passes = world.network.tap](sim::Message& sent) {
    return passes(sent) || ++offers != 2;
  };
  services("n0").copies = control::Copies::two;
  world.run_for(3s);
  ASSERT_GE(offers, 2);
  EXPECT_TRUE(ask(alice, jobs::Submit{"key", "", job_taking(1, {1, 1, 1})}).saved);
}

TEST_F(FirstMachinesWord, IsNotEnoughOnceItHasBeenAloneAgain) {
  add("n1");
  wait(submit(alice, job_taking(1, {1, 1, 1})));
  kill("n1");
  world.run_for(10s);
  stage.pieces = store::Fetched::Status::lost;
  ask(admin, jobs::ChangeNode{"n1", Action::forget});
  add("n2");
  world.run_for(10s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings,
              testing::Contains(testing::HasSubstr("a piece of job 1 is not found")));
  stage.pieces = store::Fetched::Status::found;
  world.run_for(5s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings, testing::IsEmpty());
}

TEST_F(FirstMachinesWord, IsNotEnoughOnceAllOthersWereDrained) {
  add("n1");
  wait(submit(alice, job_taking(1, {1, 1, 1})));
  kill("n1");
  world.run_for(10s);
  stage.pieces = store::Fetched::Status::lost;
  ask(admin, jobs::ChangeNode{"n1", Action::drain});
  add("n2");
  ask(admin, jobs::ChangeNode{"n1", Action::forget});
  world.run_for(10s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings,
              testing::Contains(testing::HasSubstr("a piece of job 1 is not found")));
}

}  // namespace
}  // namespace adhex::node
