// Where a survey looks for a node, and which process it takes for it.
#include <gtest/gtest.h>

#include "etcd/survey.hpp"
#include "membership/forwarding_host.hpp"
#include "sim/sim_host.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

struct SurveyedNode : membership::ForwardingHost {
  SurveyedNode(Host& host, Seat seat) : ForwardingHost(host), own{std::move(seat)} {}
  void learn_address(const NodeName& node, const std::string& address) override {
    addresses[node] = address;
  }

  Report own;
  std::map<NodeName, std::string> addresses;
  Survey survey{*this, {.own = [this] { return own; }, .heard_of = [](auto&&...) {}}};
};

TEST(Surveys, TwoThatHaveMovedLearnOfEachOtherFromAThird) {
  sim::World world(1);
  SurveyedNode a(world.add("a"), {"a", "new-a"});
  SurveyedNode b(world.add("b"), {"b", "new-b"});
  const SurveyedNode c(world.add("c"), {"c", "old-c"});
  world.network.cuts = {{"a", "b"}, {"b", "a"}};
  a.survey.suggest("b", "old-b");
  for (int round = 0; round < 100 && a.addresses["b"] != "new-b"; ++round) {
    a.survey.ask({"b", "c"}, 100ms);
    b.survey.ask({"a", "c"}, 100ms);
    world.run_for(100ms);
  }
  EXPECT_EQ(a.addresses["b"], "new-b");
}

TEST(Surveys, AKeeperIsAskedWhereItWasSeenThoughAViewHasItsFormerAddress) {
  sim::World world(1);
  SurveyedNode a(world.add("a"), {"a", "new-a"});
  SurveyedNode b(world.add("b"), {"b", "new-b"});
  const SurveyedNode c(world.add("c"), {"c", "old-c"});
  const Host& at_new_address = world.add(twin_name("b", "new-b"));
  world.network.cuts = {{"a", "b"}, {"b", "a"}};
  a.own.holding.known.seats = {{"b", "old-b"}};
  a.survey.address_is_known("b");
  for (int round = 0; round < 20; ++round) {
    a.survey.ask({"b", "c"}, 100ms);
    b.survey.ask({"a", "c"}, 100ms);
    world.run_for(100ms);
  }
  EXPECT_EQ(a.addresses[at_new_address.name()], "new-b");
  EXPECT_TRUE(at_new_address.last_heard("a"));
}

/// Both are "b" to the keeper, and both get its questions.
class TwoOfOneName : public testing::Test {
 protected:
  TwoOfOneName() {
    world.network.tap = [this](sim::Message& message) {
      if (message.from == "other") message.from = "b";
      if (message.to == "b") world.deliver({message.from, "other", message.channel, message.bytes});
      return true;
    };
  }
  void round() {
    for (SurveyedNode* node : {&first, &second}) {
      node->survey.ask({"a"}, 50ms);
      world.run_for(20ms);
    }
    keeper.survey.ask({"b"}, 50ms);
    world.run_for(10ms);
  }

  sim::World world{1};
  SurveyedNode keeper{world.add("a"), {"a", "a:1"}};
  SurveyedNode first{world.add("b"), {"b", "first:1", 10, 1}};
  SurveyedNode second{world.add("other"), {"b", "second:1", 20, 2}};
};

TEST_F(TwoOfOneName, TheOneWhoseDiskHasTheSeatIsHeardAndBothAreAnswered) {
  for (const SurveyedNode* seated : {&first, &second}) {
    keeper.own.holding.known.seats = {seated->own.seat};
    round();
    for (int count = 0; count < 10; ++count) {
      round();
      EXPECT_EQ(keeper.addresses["b"], seated->own.seat.address);
      EXPECT_EQ(keeper.survey.reports_of_all_lines().at("b").seat, seated->own.seat);
    }
  }
  for (const SurveyedNode* node : {&first, &second})
    EXPECT_TRUE(node->survey.reports_of_all_lines().contains("a"));
}

TEST_F(TwoOfOneName, ASuccessorIsHeardAtOnce) {
  keeper.own.holding.known.seats = {first.own.seat};
  for (SurveyedNode* node : {&first, &second}) {
    node->survey.ask({"a"}, 50ms);
    world.run_for(20ms);
    EXPECT_EQ(keeper.addresses["b"], node->own.seat.address);
  }
}

}  // namespace
}  // namespace adhex::etcd::test
