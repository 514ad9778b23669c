#include "recovery/holders.hpp"

#include <gtest/gtest.h>

#include "protocol/ring.hpp"

namespace adhex::recovery {
namespace {

using State = Member::State;

/// The nodes a, b, c and d have the incarnations 1 to 4. Their vouchers have no lapse before them.
class FourHolders : public testing::Test {
 protected:
  FourHolders() {
    for (const std::string name : {"a", "b", "c", "d"})
      members.push_back({name, "", name, State::up, members.size() + 1});
    holders.set_members(members);
  }
  template <class Field, class Value>
  void set(char name, Field Member::*field, Value value) {
    members.at(name - 'a').*field = value;
    holders.set_members(members);
  }
  void report(char name, const store::Lapses& lapses, std::uint64_t damaged = 0) {
    holders.receive({.incarnation = members.at(name - 'a').incarnation,
                     .shortfall = {.damaged = damaged, .lapses = lapses}});
  }
  bool count(char first, char second) const {
    const auto of = [](char name) { return Voucher{static_cast<std::uint64_t>(name - 'a' + 1)}; };
    return holders.show_two_copies({of(first), of(second)});
  }

  std::vector<Member> members;
  Holders holders;
};

TEST_F(FourHolders, TwoMachinesAreNeeded) {
  EXPECT_TRUE(count('a', 'b'));
  EXPECT_FALSE(count('a', 'a'));
  EXPECT_FALSE(holders.show_two_copies({Voucher{1}}));
}

TEST_F(FourHolders, TwoZonesAreNeededWhileTwoAreUp) {
  set('d', &Member::zone, "far");
  EXPECT_FALSE(count('a', 'b'));
  EXPECT_TRUE(count('a', 'd'));
  set('d', &Member::state, State::draining);
  EXPECT_TRUE(count('a', 'b'));
  const std::uint64_t before = holders.version();
  set('d', &Member::state, State::up);
  EXPECT_FALSE(count('a', 'b'));
  EXPECT_GT(holders.version(), before);
}

TEST_F(FourHolders, ALossEndsOnlyThatMachinesVouchers) {
  set('a', &Member::state, State::down);
  EXPECT_FALSE(count('a', 'b'));
  set('a', &Member::state, State::up);
  EXPECT_TRUE(count('a', 'b'));
  set('a', &Member::disk_fails, true);
  EXPECT_FALSE(count('a', 'b'));
  set('b', &Member::incarnation, 9);
  EXPECT_FALSE(count('b', 'c'));
  EXPECT_TRUE(count('c', 'd'));
  set('c', &Member::state, State::left);
  EXPECT_FALSE(count('c', 'd'));
}

TEST_F(FourHolders, DamageEndsOnlyItsHoldersEarlierVouchers) {
  report('a', {1, 1, layout(members)}, 1);
  EXPECT_FALSE(count('a', 'b'));
  EXPECT_TRUE(count('b', 'c'));
  EXPECT_TRUE(holders.show_two_copies({Voucher{1, 1}, Voucher{2}}));
}

TEST_F(FourHolders, ACopyThatWasHandedOnCountsUntilAnyHolderIsLost) {
  set('d', &Member::state, State::draining);
  report('a', {1, 0, layout(members)});
  set('d', &Member::incarnation, 9);
  EXPECT_TRUE(count('a', 'b'));
  set('c', &Member::state, State::down);
  EXPECT_FALSE(count('a', 'b'));
}

TEST_F(FourHolders, OrFindsDamage) {
  report('a', {1, 0, layout(members)});
  report('c', {1, 1, layout(members)}, 1);
  EXPECT_FALSE(count('a', 'b'));
}

TEST_F(FourHolders, EvenIfTheLossIsHeardOfFirst) {
  const std::uint64_t before = layout(members);
  set('c', &Member::state, State::down);
  report('a', {1, 0, before});
  EXPECT_FALSE(count('a', 'b'));
}

}  // namespace
}  // namespace adhex::recovery
