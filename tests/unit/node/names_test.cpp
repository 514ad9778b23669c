// Which process a node takes for the holder of a name.
#include <gtest/gtest.h>

#include "control/memory_records.hpp"
#include "membership/forwarding_host.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

struct BindingHost : membership::ForwardingHost {
  using ForwardingHost::ForwardingHost;
  void bind_name(const NodeName& node, const std::optional<Site>& site) override {
    machines[node] = site.value_or(Site{}).machine;
  }
  std::map<NodeName, std::string> machines;
};

TEST(Names, ALeaderThatHasMovedIsNotTakenForItsOwnTwin) {
  sim::World world(1);
  Stage stage;
  Host& leader = world.add("n0");
  BindingHost host(world.add("n1"));
  control::MemoryRecords records(host, false);
  FakeServices services(world, host, stage);
  const Agent agent(host, records, {.address = "n1:1", .machine = "b"}, services);

  const control::LeaderId id{.term = 1, .name = "n0", .address = "n0:1", .machine = "new"};
  send(leader, "n1", id);
  world.run_for(1s);
  const control::TreeNode recorded{{"n0", "n0:1", "former", Member::State::up}, 0, 1};
  send(leader, "n1", control::StateUpdate{.leader = id, .version = 1, .nodes = {recorded}});
  world.run_for(1s);
  ASSERT_EQ(agent.view().members.size(), 1U);
  EXPECT_EQ(host.machines["n0"], "new");
}

TEST(Names, AProcessWithThatOfAMemberThatIsDownGivesNoOrders) {
  sim::World world(1);
  Stage stage;
  Host& leader = world.add("n0");
  Host& host = world.add("n1");
  Host& sleeper = world.add("n2");
  control::MemoryRecords records(host, false);
  FakeServices services(world, host, stage);
  Agent agent(host, records, {.address = "n1:1", .machine = "b"}, services);
  int orders = 0;
  agent.monitored_host().listen(Channel::work, [&](const NodeName&, const Bytes&) { ++orders; });

  const control::LeaderId id{.term = 1, .name = "n0", .address = "n0:1", .machine = "a"};
  send(leader, "n1", id);
  for (std::uint64_t version = 0; const auto state : {Member::State::down, Member::State::up}) {
    const control::TreeNode member{{"n2", "n2:1", "c", state}, 0, ++version};
    send(leader, "n1", control::StateUpdate{.leader = id, .version = version, .nodes = {member}});
    world.run_for(100ms);
    sleeper.send("n1", Channel::work, Bytes::copy("order"));
    world.run_for(100ms);
    EXPECT_EQ(orders, state == Member::State::up ? 1 : 0);
  }
}

}  // namespace
}  // namespace adhex::node
