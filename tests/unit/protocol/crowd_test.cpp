#include "protocol/crowd.hpp"

#include <gtest/gtest.h>

#include "protocol/branches.hpp"
#include "protocol/ring.hpp"
#include "sim/sim_host.hpp"

namespace adhex {
namespace {

using namespace std::chrono_literals;

TEST(Crowd, EveryNodeIsTwoRelaysFromTheTopAndNoRelayServesMany) {
  std::vector<NodeName> listed(1000);
  for (int node = 0; node < 1000; ++node) listed[node] = std::to_string(node);
  std::map<NodeName, int> served;
  for (const NodeName& node : listed) {
    for (const NodeName& relay : crowd::relays_of(node, listed)) ASSERT_LE(++served[relay], 32);
  }
  for (const auto& [relay, count] : served) {
    for (const NodeName& top : crowd::relays_of(relay, listed))
      ASSERT_TRUE(crowd::relays_of(top, listed).empty());
  }
  EXPECT_EQ(crowd::relays_of("unlisted", listed).size(), 2U);
  listed.resize(crowd::few);
  EXPECT_TRUE(crowd::relays_of("9", listed).empty());
}

TEST(Crowd, TheLeaderComesLastForOtherNodesSaves) {
  const auto view = std::make_shared<View>(View{.leader = "150"});
  for (int i = 100; i < 300; ++i)
    view->members.push_back({std::to_string(i), "", std::to_string(i), Member::State::up});
  const Ring ring(view);
  for (const Member& home : view->members) {
    PieceId id{.item = {1, 1, 1, "adjoint"}};
    id.home = home.name;
    const Ring::Order order(ring, id);
    std::set<NodeName> all;
    for (std::size_t step = 0; step < ring.size(); ++step) all.insert(order[step].name);
    EXPECT_EQ(all.size(), ring.size());
    EXPECT_EQ(order[0].name, home.name);
    EXPECT_EQ(order[home.name == "150" ? 0 : ring.size() - 1].name, "150");
  }
}

class WideBranches : public testing::Test {
 protected:
  sim::World world{1};
  sim::SimHost& parent = world.add("parent");
};

TEST_F(WideBranches, OnlyAChildOnAColdPathGetsLongerForItsFirstReport) {
  world.add("warm").send("parent", Channel::work, {});
  world.run_for(1s);
  const Branches wide(parent, {"warm", "cold"}, 2s, 1000);
  const Branches narrow(parent, {"cold"}, 2s, 16);
  const auto silences = [](const Branches& branches) {
    Report report;
    branches.merge_into(report);
    return report.silences;
  };
  world.run_for(2100ms);
  EXPECT_EQ(silences(narrow).size(), 1U);
  ASSERT_EQ(silences(wide).size(), 1U);
  EXPECT_EQ(silences(wide)[0].suspect, "warm");
  world.run_for(4s);
  EXPECT_EQ(silences(wide).size(), 2U);
}

TEST_F(WideBranches, CopiesOfALargeSetupDoNotPileUp) {
  int setups = 0;
  world.network.tap = [&](const sim::Message& message) {
    setups += message.bytes.size() > 1'000'000 ? 1 : 0;
    return false;
  };
  Branches branches(parent, {"child"}, 3s);
  Order order;
  order.setup = Bytes::copy(std::string(1'000'000, 'x'));
  for (int tick = 0; tick < 15; ++tick) {
    branches.send(order);
    world.run_for(order_period);
  }
  EXPECT_EQ(setups, 3);
}

}  // namespace
}  // namespace adhex
