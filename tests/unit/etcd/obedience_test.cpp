// What may happen to a lone keeper's records between the judging of a restore and their closing.
#include "etcd/obedience.hpp"

#include <gtest/gtest.h>

namespace adhex::etcd {
namespace {

class ClosingOrder : public testing::Test {
 protected:
  ClosingOrder() {
    EXPECT_EQ(advance(), Obedience::Step::close);
    obedience.closed(true);
  }
  Obedience::Step advance() { return obedience.advance({"a", origin, reports, true}, {}, {}); }

  const Seat a{"a", "", 11, 21};
  const Seat b{"b", "", 12, 22};
  const Origin origin{.nodes = {"a", "b"}, .keepers = {"a", "b"}};
  Reports reports{{"a",
                   {.seat = a,
                    .state = Report::State::serving,
                    .holding = {.known = {{102, 5}, {a}, {1}, {1, 11}, {.founder = 11}}}}},
                  {"b", {.seat = b, .state = Report::State::waiting}}};
  Roster& known = reports.at("a").holding.known;
  Obedience obedience{{.seed = Seed::backup, .backup = known}};
};

TEST_F(ClosingOrder, GoesOnIfASecondKeeperHasGotItsVote) {
  known = known.reseated({a, b});
  EXPECT_EQ(advance(), Obedience::Step::end_members);
}

TEST_F(ClosingOrder, IsRefusedIfTheRecordsHaveRestarted) {
  ++known.position.generation;
  EXPECT_THROW(advance(), Failure);
}

TEST_F(ClosingOrder, IsRefusedIfAnotherOrderHasBegunALine) {
  known.marks.push_back(b.life);
  EXPECT_THROW(advance(), Failure);
}

}  // namespace
}  // namespace adhex::etcd
