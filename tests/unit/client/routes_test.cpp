#include "client/routes.hpp"

#include <gtest/gtest.h>

#include <set>

namespace adhex::client {
namespace {

Routes listed_routes() {
  return Routes({.nodes = {{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}}, .keepers = {"b"}});
}

/// "d" has joined since the cluster's file was written.
View later_view() {
  View view{.leader = "d"};
  for (const std::string name : {"a", "b", "c", "d"}) {
    view.members.push_back({name, name + ":1", name, Member::State::up});
  }
  return view;
}

TEST(Routes, PreferAKeeperAndThenTheLeader) {
  Routes routes = listed_routes();
  EXPECT_EQ(routes.for_jobs().front(), "b:1");
  routes.learn(later_view());
  EXPECT_EQ(routes.for_jobs().front(), "d:1");
}

TEST(Routes, TryEveryNodeBeforeOneThatFailed) {
  Routes routes = listed_routes();
  routes.learn(later_view());
  std::set<std::string> tried;
  for (int i = 0; i < 4; ++i) routes.failed(*tried.insert(routes.for_jobs().front()).first);
  EXPECT_EQ(tried.size(), 4);
  EXPECT_EQ(routes.for_jobs().front(), "d:1");
  routes.answered("c:1");
  EXPECT_EQ(routes.for_jobs().front(), "c:1");
}

TEST(Routes, SendAPieceToItsFirstHolderThatHasNotFailed) {
  Routes routes = listed_routes();
  routes.learn(later_view());
  const Ring ring(std::make_shared<const View>(later_view()));
  const PieceId piece{.content = {3, 4}};
  for (const Member* holder : ring.holders(piece, 3)) {
    EXPECT_EQ(routes.for_piece(piece).front(), holder->address);
    routes.failed(holder->address);
  }
}

TEST(Routes, AskDrainingNodesForAPieceThoughTheyAreNotListed) {
  Routes routes = listed_routes();
  View view = later_view();
  for (Member& member : view.members) member.state = Member::State::left;
  view.members.back().state = Member::State::draining;
  routes.learn(view);
  EXPECT_EQ(routes.for_piece({.content = {3, 4}}).front(), "d:1");
}

TEST(Routes, GiveEachOfManyNodesATurnAndTheKeeperEveryOne) {
  os::ClusterConfig cluster{.keepers = {"500"}};
  for (int i = 0; i < 1000; ++i)
    cluster.nodes.push_back({std::to_string(i), fmt::format("{}:1", i)});
  Routes routes(cluster);
  for (int tries = 0; !routes.all_have_failed(); ++tries) {
    ASSERT_LT(tries, 50);
    const std::vector<std::string> addresses = routes.for_jobs();
    EXPECT_LE(addresses.size(), 32);
    EXPECT_EQ(std::ranges::count(addresses, "500:1"), 1);
    for (const std::string& address : addresses) routes.failed(address);
  }
}

}  // namespace
}  // namespace adhex::client
