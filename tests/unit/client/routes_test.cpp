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
  EXPECT_EQ(routes.for_jobs(), "b:1");
  routes.learn(later_view());
  EXPECT_EQ(routes.for_jobs(), "d:1");
}

TEST(Routes, TryEveryNodeBeforeOneThatFailed) {
  Routes routes = listed_routes();
  routes.learn(later_view());
  std::set<std::string> tried;
  for (int i = 0; i < 4; ++i) routes.failed(*tried.insert(routes.for_jobs()).first);
  EXPECT_EQ(tried.size(), 4);
  EXPECT_EQ(routes.for_jobs(), "d:1");
  routes.answered("c:1");
  EXPECT_EQ(routes.for_jobs(), "c:1");
}

TEST(Routes, SendAPieceToItsFirstHolderThatHasNotFailed) {
  Routes routes = listed_routes();
  routes.learn(later_view());
  const Ring ring(std::make_shared<const View>(later_view()));
  const PieceId piece{.content = {3, 4}};
  for (const Member* holder : ring.holders(piece, 3)) {
    EXPECT_EQ(routes.for_piece(piece), holder->address);
    routes.failed(holder->address);
  }
}

}  // namespace
}  // namespace adhex::client
