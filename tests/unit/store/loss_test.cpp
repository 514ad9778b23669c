// Only proof counts as loss, and no piece is taken for another.
#include "store/local_copies.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

using Status = Fetched::Status;

class APiece : public testing::Test {
 protected:
  void SetUp() override {
    cluster.view.life = {.id = 1};
    cluster.announce("n0", Member::State::up);
    ASSERT_EQ(cluster.put(id, bytes, Worth::precious), "");
    cluster.world.run_for(5s);
  }
  void set_readable(bool readable) {
    for (const Member& member : cluster.view.members) cluster.disk(member.name).readable = readable;
  }
  void enter(const ClusterLife& life) {
    cluster.view.life = life;
    cluster.announce("n0", Member::State::up);
  }
  bool is_lost() {
    return cluster.await<Fetched::Status>([&](auto done) {
      cluster.stores["n1"]->find_lost({id}, done);
    }) == Fetched::Status::lost;
  }

  StoreCluster cluster{"abc"};
  const PieceId id = item_piece("n0");
  const Bytes bytes = some_bytes(1000);
};

TEST_F(APiece, ReadsThatFailEverywhereLoseNothing) {
  set_readable(false);
  for (int minute = 0; minute < 3; ++minute) {
    EXPECT_EQ(cluster.get("n1", id).status, Status::unreachable);
    EXPECT_FALSE(is_lost());
    cluster.world.run_for(1min);
  }
  set_readable(true);
  EXPECT_TRUE(cluster.get("n1", id).bytes == bytes);
}

TEST(TwoHalves, ThatTheLeaderJoinsCanReadEachOthersPieces) {
  StoreCluster cluster("abcde");
  const PieceId id = item_piece("n0");
  const Bytes bytes = some_bytes(1000);
  ASSERT_EQ(cluster.put(id, bytes), "");
  const NodeName reader = cluster.preferred(id, 3);
  cluster.view.leader = cluster.preferred(id, 4);
  cluster.announce("n0", Member::State::up);
  for (const NodeName& holder : cluster.holders(id))
    cluster.world.network.cuts.insert({{reader, holder}, {holder, reader}});
  EXPECT_EQ(cluster.get(reader, id).status, Status::unreachable);
  cluster.world.run_for(500ms);
  EXPECT_TRUE(cluster.get(reader, id).bytes == bytes);
}

TEST(ADiskThatCannotRead, DoesNotCountAsACopyWhenThePieceIsPutAgain) {
  StoreCluster cluster("abcd");
  const PieceId id = item_piece("n0");
  const Bytes bytes = some_bytes(1000);
  const NodeName faulty = cluster.preferred(id, 1);
  cluster.disk(faulty).readable = false;
  ASSERT_EQ(cluster.put(id, bytes), "");
  cluster.get(faulty, id);
  cluster.world.run_for(100ms);
  ASSERT_EQ(cluster.put(id, bytes), "");
  EXPECT_TRUE(cluster.holders(id).contains(cluster.preferred(id, 2)));
}

TEST_F(APiece, OnADiskThatCannotReadIsFetchedOnce) {
  cluster.disk("n1").readable = false;
  EXPECT_TRUE(cluster.get("n1", id).bytes == bytes);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.stores["n1"]->damaged(), 1U);
}

TEST(ACopy, ThatIsRemovedWhileItIsWrittenAgainIsNotListedWithoutItsFile) {
  sim::World world(1);
  sim::SimHost& host = world.add("n0");
  LocalCopies local(host, [](const PieceId& /*id*/) {});
  const PieceId id = item_piece("n0");
  const Bytes bytes = some_bytes(1000);
  const Copy copy = Copy::of(bytes, checksum(bytes.view()), Worth::precious);
  for (const bool again : {false, true}) {
    world.run_for(1s);
    local.write(id, copy, [](const auto& error) { EXPECT_FALSE(error); });
    if (again) local.remove(id);
  }
  world.run_for(1s);
  EXPECT_NE(local.find(id), nullptr);
  EXPECT_EQ(host.disk().files.size(), 1U);
}

TEST_F(APiece, AListingThatFailsAtTheStartLosesNothing) {
  set_readable(false);
  for (const Member& member : cluster.view.members) {
    cluster.cut_power(member.name);
    cluster.start(member.name);
  }
  cluster.world.run_for(5s);
  set_readable(true);
  EXPECT_TRUE(cluster.get("n1", id).bytes == bytes);
}

TEST_F(APiece, MissingFilesAreLostOnlyAfterAWhileAndAreFoundIfTheyReturn) {
  const sim::SimDisk::Files kept = cluster.disk("n2").files;
  for (const Member& member : cluster.view.members) cluster.disk(member.name).files.clear();
  EXPECT_EQ(cluster.get("n1", id).status, Status::unreachable);
  cluster.world.run_for(11s);
  EXPECT_EQ(cluster.get("n1", id).status, Status::lost);
  EXPECT_TRUE(is_lost());
  cluster.disk("n2").files = kept;
  EXPECT_FALSE(is_lost());
  EXPECT_TRUE(cluster.get("n1", id).bytes == bytes);
}

TEST_F(APiece, AMissingCopyIsMadeAgain) {
  cluster.disk("n2").files.clear();
  cluster.world.run_for(40s);
  EXPECT_EQ(cluster.holders(id).size(), 3);
}

TEST_F(APiece, AnotherLifesPiecesAreNeitherReadNorRemoved) {
  enter({.id = 2});
  EXPECT_EQ(cluster.get("n1", id).status, Status::lost);
  const Bytes other = some_bytes(1000, 2);
  ASSERT_EQ(cluster.put(id, other, Worth::precious), "");
  EXPECT_TRUE(cluster.get("n2", id).bytes == other);
  for (auto& [name, store] : cluster.stores) store->keep_only(id.item.job, 9, 9, {});
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(id), Names());
  enter({.id = 1});
  EXPECT_TRUE(cluster.get("n2", id).bytes == bytes);
}

TEST_F(APiece, PiecesThatNameNoLifeBelongOnlyToAnUpgradedCluster) {
  const PieceId old = item_piece("n0", 2);
  enter({});
  ASSERT_EQ(cluster.put(old, bytes), "");
  enter({.id = 3});
  EXPECT_EQ(cluster.get("n1", old).status, Status::lost);
  enter({.id = 4, .inherited = true});
  EXPECT_TRUE(cluster.get("n1", old).bytes == bytes);
}

TEST_F(APiece, NewCopiesOfAPieceThatNamesNoLifeNameNoneEither) {
  const PieceId large = item_piece("n0", 2);
  const PieceId small = item_piece("n0", 3);
  enter({});
  ASSERT_EQ(cluster.put(large, some_bytes(3 * chunk_size), Worth::precious), "");
  ASSERT_EQ(cluster.put(small, bytes, Worth::precious), "");
  cluster.world.run_for(5s);
  enter({.id = 4, .inherited = true});
  cluster.cut_power("n2");
  cluster.disk("n2").files.clear();
  cluster.start("n2");
  cluster.world.run_for(60s);
  for (const PieceId& old : {large, small}) {
    EXPECT_TRUE(cluster.disk("n2").files.contains(FileName{old, Worth::precious}.text()));
  }
}

TEST_F(APiece, AnEpochWhoseNumbersRecurHasPiecesOfItsOwn) {
  PieceId again = id;
  again.nonce = 0xabc;
  EXPECT_EQ(cluster.get("n1", again).status, Status::lost);
  const FileName name = FileName::parse(FileName{again, Worth::precious, 5}.text()).value();
  EXPECT_EQ(name.id, again);
  EXPECT_EQ(name.life, 5);
}

TEST_F(APiece, AKnownNameIsNotTakenForTheSameContent) {
  const Bytes other = some_bytes(1000, 2);
  ASSERT_EQ(cluster.put(id, other, Worth::precious), "");
  for (const NodeName& node : cluster.first(id, {0, 1})) {
    EXPECT_TRUE(cluster.get(node, id).bytes == other);
  }
}

}  // namespace
}  // namespace adhex::store
