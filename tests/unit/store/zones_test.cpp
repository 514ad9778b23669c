#include "store_cluster.hpp"

namespace adhex::store {
namespace {

/// Each node is a machine, in the zone that its letter of `zones` names.
struct ZonedCluster : StoreCluster {
  explicit ZonedCluster(std::string_view zones)
      : StoreCluster(std::string_view("abcdefghi").substr(0, zones.size())) {
    for (std::size_t i = 0; i < zones.size(); ++i) view.members[i].zone = zones[i];
    announce("n0", Member::State::up);
    world.run_for(5s);
  }

  /// A letter for each copy, sorted.
  std::string zones_with(const PieceId& id) {
    std::string letters;
    for (const NodeName& name : holders(id))
      letters += std::ranges::find(view.members, name, &Member::name)->zone;
    std::ranges::sort(letters);
    return letters;
  }
};

TEST(Zones, TheSecondCopyIsInAnotherAndTheThirdInAThird) {
  ZonedCluster cluster("xxxxxxyyz");
  for (std::uint32_t save = 1; save <= 6; ++save) {
    const PieceId id = item_piece(fmt::format("n{}", save - 1), save);
    ASSERT_EQ(cluster.put(id, some_bytes(100), Worth::precious), "");
    EXPECT_TRUE(cluster.zones_with(id) == "xy" || cluster.zones_with(id) == "xz");
    cluster.world.run_for(3s);
    EXPECT_EQ(cluster.zones_with(id), "xyz");
  }
}

TEST(Zones, AWriteFailsRatherThanStayInOneOfTwo) {
  ZonedCluster cluster("xxxy");
  cluster.disk("n3").capacity = 0;
  EXPECT_NE(cluster.put(item_piece("n0"), some_bytes(100)).find("in two zones"), std::string::npos);
}

TEST(Zones, OneIsNotEnoughThoughTheOtherIsKnownToBeFull) {
  ZonedCluster cluster("xxxy");
  const PieceId earlier = item_piece("n0", 1);
  ASSERT_EQ(cluster.put(earlier, some_bytes(100), Worth::precious), "");
  cluster.world.run_for(5s);
  cluster.disk("n3").capacity = 0;
  cluster.view.members[3].defect = Defect::Kind::disk;
  cluster.announce("n3", Member::State::up);
  EXPECT_NE(cluster.put(item_piece("n0", 2), some_bytes(100), Worth::precious), "");
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.zones_with(earlier), "xxy");
}

TEST(Zones, ALookupCountsCopiesInOneAsOneOnceAnotherIsUp) {
  ZonedCluster cluster("xxxy");
  cluster.announce("n3", Member::State::down);
  const Bytes bytes = some_bytes(100);
  const Hash content = checksum(bytes.view());
  const PieceId id = input_piece("ann", content);
  NodeStore& store = *cluster.stores["n0"];
  ASSERT_FALSE(cluster.await<std::optional<PutError>>(
      [&](auto done) { store.put(id, bytes, Worth::precious, done); }));
  const auto expect_copies = [&](std::size_t copies) {
    std::optional<std::size_t> counted;
    std::optional<bool> may_be_submitted;
    store.count_copies({id}, true, [&](const Counted& found) { counted = found.fewest; });
    store.find_inputs("ann", {content}, [&](auto missing) { may_be_submitted = missing.empty(); });
    cluster.world.run_for(5s);
    EXPECT_EQ(counted, copies);
    EXPECT_EQ(may_be_submitted, copies == 2);
  };
  expect_copies(2);
  const auto capacity = std::exchange(cluster.disk("n3").capacity, 0);
  cluster.announce("n3", Member::State::up);
  expect_copies(1);
  cluster.disk("n3").capacity = capacity;
  cluster.world.run_for(15s);
  expect_copies(2);
}

TEST(Zones, AFullThirdZoneCostsNoCopy) {
  ZonedCluster cluster("xxyyz");
  cluster.disk("n4").capacity = 0;
  ASSERT_EQ(cluster.put(item_piece("n0"), some_bytes(100), Worth::precious), "");
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(item_piece("n0")).size(), 3U);
}

TEST(Zones, OneServesWhileTheOtherIsDownAndCopiesSpreadWhenThatReturns) {
  ZonedCluster cluster("xxxy");
  const PieceId id = item_piece("n0");
  cluster.cut_power("n3");
  cluster.announce("n3", Member::State::down);
  ASSERT_EQ(cluster.put(id, some_bytes(100)), "");
  EXPECT_EQ(cluster.zones_with(id), "xx");
  cluster.start("n3");
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.zones_with(id), "xy");
}

TEST(Zones, AMachineWhoseNodesNameTwoIsInOne) {
  StoreCluster cluster("aab");
  cluster.view.members[0].zone = "x";
  cluster.view.members[1].zone = cluster.view.members[2].zone = "y";
  cluster.announce("n0", Member::State::up);
  for (const char* home : {"n0", "n1", "n2"})
    EXPECT_EQ(cluster.put(item_piece(home), some_bytes(100)), "");
}

TEST(Notice, AllHoldersHandOnAtOnceAndDeleteNothing) {
  StoreCluster cluster("abcdef");
  const PieceId id = item_piece("n0");
  ASSERT_EQ(cluster.put(id, some_bytes(100), Worth::precious), "");
  cluster.world.run_for(10s);
  const Names leaving = cluster.holders(id);
  for (const NodeName& name : leaving) {
    cluster.stores[name]->take_notice();
    EXPECT_FALSE(cluster.stores[name]->has_handed_over());
    cluster.announce(name, Member::State::draining);
  }
  const auto is_done = [&](const NodeName& name) {
    return cluster.stores[name]->has_handed_over();
  };
  ASSERT_TRUE(cluster.world.run_until([&] { return std::ranges::any_of(leaving, is_done); }, 2s));
  EXPECT_EQ(cluster.holders(id).size(), 6U);
  cluster.world.run_for(100s);
  EXPECT_EQ(cluster.holders(id).size(), 6U);
}

TEST(Notice, IsNeverDoneWithoutTwoMachinesThatStay) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(item_piece("n0"), some_bytes(100), Worth::precious), "");
  for (const char* name : {"n0", "n1", "n2"}) {
    cluster.stores[name]->take_notice();
    cluster.announce(name, Member::State::draining);
    if (name == std::string_view("n0")) continue;
    EXPECT_FALSE(
        cluster.world.run_until([&] { return cluster.stores["n0"]->has_handed_over(); }, 30s));
  }
}

}  // namespace
}  // namespace adhex::store
