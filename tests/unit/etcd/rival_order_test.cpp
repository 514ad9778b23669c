// An order on node "a" meets the records that went on without it.
#include <gtest/gtest.h>

#include "etcd/lines.hpp"

namespace adhex::etcd {
namespace {

/// Generation 1 saved up to revision 10, and was restarted as generation 2. The order is 3.
class RivalOrder : public testing::Test {
 protected:
  Reports reports(const Roster& known_to_a) const {
    return {{"a",
             {.seat = a,
              .state = Report::State::idle,
              .holding = {.copy = order, .known = known_to_a, .disk = a.disk}}},
            {"b",
             {.seat = b,
              .state = Report::State::serving,
              .holding = {.known = served, .disk = b.disk}}}};
  }
  Standoff::Kind standoff() const {
    return settle("a", {.keepers = {"a", "b"}}, reports(order), {}, {}).kind;
  }
  bool counts_as_damaged() const {
    return seen_from(served, reports(served)).at("a").holding.damaged;
  }

  const Seat a{"a", "", 11, 21};
  const Seat b{"b", "", 12, 22};
  Roster served{{2, 5}, {a, b}, {1}, {1}, {.founder = 2, .saves = {{1, {10, 7}}, {2, {4, 8}}}}};
  Roster order{{103, 1},
               {a},
               {1},
               {1, 3},
               {.order = 3, .founder = 3, .saves = {{1, {12, 7}}}, .receipts = {{1, 10}}}};
};

TEST_F(RivalOrder, GivesWayUnlessItsLastWriteHasAReceipt) {
  EXPECT_EQ(standoff(), Standoff::Kind::gives_way);
  order.past.receipts[1] = 12;
  EXPECT_EQ(standoff(), Standoff::Kind::apart);
}

TEST_F(RivalOrder, StaysApartIfItMayHaveConfirmedThatWriteSince) {
  order.past.saves[3] = {0, 9};
  EXPECT_EQ(standoff(), Standoff::Kind::apart);
}

TEST_F(RivalOrder, StaysApartIfTheRestartDidNotHearAllVoters) {
  order.past.saves[1].voters = served.past.saves[1].voters = 0;
  EXPECT_EQ(standoff(), Standoff::Kind::apart);
}

TEST_F(RivalOrder, SpoilsItsDiskOnlyIfThatMayHaveHadThePresentGeneration) {
  EXPECT_FALSE(counts_as_damaged());
  order.past.saves[2] = {0, 8};
  EXPECT_TRUE(counts_as_damaged());
}

}  // namespace
}  // namespace adhex::etcd
