// Two processes with one name.
#include <gtest/gtest.h>

#include "test_cluster.hpp"

namespace adhex::os {
namespace {

class Twins : public testing::Test {
 protected:
  Twins() {
    first.learn("a", a);
    second.learn("a", a);
    give_name_to(first);
  }
  void give_name_to(const TestNode& node) {
    a.on_host([&](Host& host) { host.bind_name("b", Site{node.address()}); });
  }
  NodeName name_heard(TestNode& sender) {
    sender.send("a", "hello");
    return a.inbox().take().from;
  }
  void expect_to_reach(const NodeName& name, TestNode& node) {
    a.send(name, name);
    EXPECT_EQ(node.inbox().take().bytes.view(), name);
  }

  const ClusterConfig cluster = test_cluster();
  TestNode a{cluster, "a"};
  TestNode first{cluster, "b"};
  TestNode second{cluster, "b"};
};

TEST_F(Twins, OnlyTheOneAtTheBoundAddressHasTheName) {
  EXPECT_EQ(name_heard(first), "b");
  EXPECT_EQ(name_heard(second), twin_name("b", second.address()));
  expect_to_reach("b", first);
  expect_to_reach(twin_name("b", second.address()), second);

  give_name_to(second);
  expect_to_reach("b", second);
  EXPECT_EQ(name_heard(first), twin_name("b", first.address()));
  EXPECT_EQ(name_heard(second), "b");
}

TEST_F(Twins, OneOnAnotherMachineIsATwinThoughItGivesTheBoundAddress) {
  first.on_host([](RealHost& host) { host.set_machine("old"); });
  a.on_host([&](Host& host) { host.bind_name("b", Site{first.address(), "new"}); });
  EXPECT_EQ(name_heard(first), twin_name("b", first.address()));
  a.on_host([&](Host& host) { host.bind_name("b", Site{first.address(), "old"}); });
  EXPECT_EQ(name_heard(first), "b");
  expect_to_reach("b", first);
}

TEST_F(Twins, KeepersHearOneThatHasMovedWhileTheOtherIsSilent) {
  second.on_host([](Host& host) { host.send("a", Channel::records, Bytes::copy("question")); });
  EXPECT_EQ(a.inbox().take().from, "b");
  a.on_host([](Host& host) { host.send("b", Channel::records, Bytes::copy("answer")); });
  EXPECT_EQ(second.inbox().take().bytes.view(), "answer");
}

TEST_F(Twins, KeepersHearOneAsATwinWhileTheOtherSpeaks) {
  // The holder may seem silent on a loaded machine.
  const auto name_asking = [&] {
    name_heard(first);
    second.on_host([](Host& host) { host.send("a", Channel::records, Bytes::copy("question")); });
    return a.inbox().take().from;
  };
  NodeName name = name_asking();
  for (int attempt = 0; attempt < 100 && name == "b"; ++attempt) name = name_asking();
  EXPECT_EQ(name, twin_name("b", second.address()));
}

TEST_F(Twins, WithoutAHolderEachIsAnsweredAndTheKeeperChoosesOne) {
  a.on_host([&](Host& host) {
    host.bind_name("b", std::nullopt);
    host.listen(Channel::records, [&host](const NodeName& from, const Bytes& address) {
      if (address.view() != "none") host.learn_address(from, std::string(address.view()));
      host.send(from, Channel::records, address);
    });
  });
  const auto ask = [](TestNode& node, const std::string& text) {
    node.on_host([&](Host& host) { host.send("a", Channel::records, Bytes::copy(text)); });
    EXPECT_EQ(node.inbox().take().bytes.view(), text);
  };
  for (TestNode* node : {&first, &second, &first}) ask(*node, "none");
  for (const auto& [chosen, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    ask(*chosen, chosen->address());
    ask(*other, "none");
    expect_to_reach("b", *chosen);
  }
}

}  // namespace
}  // namespace adhex::os
