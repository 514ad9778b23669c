// A copy counts only while its disk can give it.
#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

using testing::IsEmpty;

class Copies : public testing::Test {
 protected:
  void put(Worth worth) {
    ASSERT_EQ(cluster.put(id, bytes, worth), "");
    cluster.world.run_for(5s);
  }
  void set_failing(const NodeName& name, bool failing) {
    std::ranges::find(cluster.view.members, name, &Member::name)->disk_fails = failing;
    cluster.announce(name, Member::State::up);
  }
  void damage_under_the_cache(const NodeName& name) {
    cluster.disk(name).cache(cluster.file(name, id).value());
    cluster.damage(name, id);
  }
  Shortfall shortfall() { return cluster.stores["n0"]->shortfall(); }
  std::size_t count() {
    return cluster
        .await<Counted>([&](auto done) { cluster.stores["n0"]->count_copies({id}, true, done); })
        .fewest;
  }

  StoreCluster cluster{"abcd"};
  const PieceId id = item_piece("n0");
  const Bytes bytes = some_bytes(1000);
  const NodeName second = cluster.preferred(id, 1);
};

TEST_F(Copies, OnAFailingDiskAreMadeAgainAtOnceAndKept) {
  put(Worth::recomputable);
  set_failing(second, true);
  cluster.world.run_for(100ms);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 1, 2}));
  cluster.world.run_for(3min);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 1, 2}));
  set_failing(second, false);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 1}));
}

TEST_F(Copies, OfANewerFormatStayAsTheyAre) {
  put(Worth::precious);
  const std::string name = cluster.file(second, id).value();
  const Bytes label = encode(std::pair(2, std::string("anything")));
  const std::vector<std::uint64_t> tail{label.size(), checksum(label.view()).low};
  const Bytes newer = Bytes::copy(std::string(label.view()).append(Bytes::adopt(tail).view()));
  cluster.disk(second).files[name] = newer;
  EXPECT_EQ(cluster.get(second, id).bytes, bytes);
  cluster.world.run_for(3min);
  EXPECT_EQ(cluster.disk(second).files[name], newer);
  EXPECT_EQ(cluster.holders(id).size(), 3U);
  cluster.announce("n0", Member::State::draining);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.stores["n0"]->drained(); }, 15s));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {2, 3}));
}

TEST_F(Copies, TheLastIsTakenFromAFailingDiskThatCanStillReadIt) {
  put(Worth::recomputable);
  cluster.cut_power("n0");
  cluster.disk(second).writable = false;
  set_failing(second, true);
  cluster.announce("n0", Member::State::down);
  EXPECT_TRUE(cluster.get(cluster.preferred(id, 3), id).bytes == bytes);
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(id).size(), 4U);
}

TEST_F(Copies, ADrainEndsThoughItsOwnDiskIsDeadAndAnotherIsFull) {
  put(Worth::precious);
  cluster.disk(cluster.preferred(id, 3)).capacity = 0;
  cluster.disk(second).readable = cluster.disk(second).writable = false;
  EXPECT_TRUE(cluster.get(second, id).bytes == bytes);
  set_failing(second, true);
  cluster.announce(second, Member::State::draining);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.stores[second]->drained());
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 2}));
}

TEST_F(Copies, ADrainEndsThoughADiskIsFoundFullOnlyByWriting) {
  ASSERT_EQ(cluster.put(id, some_bytes(8), Worth::precious), "");
  cluster.world.run_for(5s);
  cluster.disk(cluster.preferred(id, 3)).capacity = 16;  // For the piece, but not for its file.
  cluster.announce(second, Member::State::draining);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.stores[second]->drained());
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 2}));
  EXPECT_EQ(shortfall().pieces, 0U);
}

TEST_F(Copies, TheScrubLooksPastTheCache) {
  put(Worth::precious);
  damage_under_the_cache("n0");
  cluster.world.run_for(35s);
  EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST_F(Copies, ASurplusOneDoesNotGoOnTheWordOfCaches) {
  put(Worth::recomputable);
  cluster.announce("n0", Member::State::down);
  cluster.world.run_for(5s);
  for (const NodeName& node : cluster.first(id, {0, 1})) damage_under_the_cache(node);
  cluster.announce("n0", Member::State::up);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 1}));
}

TEST_F(Copies, ARunningJobDoesNotHoldTheScrub) {
  put(Worth::precious);
  for (std::uint32_t save = 1; save < 2000; ++save) {
    if (save == 1000) cluster.damage("n0", id);
    for (std::uint32_t block = 0; block < 5; ++block) {
      const PieceId written{.item = {8, 1, save, "state"}, .block = block, .home = "n0"};
      cluster.stores["n0"]->put(written, bytes, Worth::recomputable, [](const auto& /*error*/) {});
    }
    cluster.world.run_for(100ms);
    for (auto& [name, store] : cluster.stores) store->keep_only(8, 1, save - 1, {});
  }
  EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST_F(Copies, ThoseOfAnEmptiedFolderAreSoonBack) {
  for (std::uint32_t block = 0; block < 1000; ++block)
    ASSERT_EQ(cluster.put(item_piece("n0", 1, block), bytes), "");
  cluster.disk("n0").files.clear();
  cluster.world.run_for(35s);
  EXPECT_EQ(cluster.disk("n0").files.size(), 1000U);
}

TEST_F(Copies, OneWhoseNameWasNeverSyncedIsConfirmedOnlyOnceItIs) {
  put(Worth::recomputable);
  for (const bool syncs : {true, false}) {
    sim::SimDisk& disk = cluster.disk(second);
    cluster.world.host(second).kill();
    cluster.stores.erase(second);
    disk.unsynced.merge(disk.files);
    disk.syncs = syncs;
    cluster.start(second);
    ASSERT_EQ(cluster.put(id, bytes), "");
    EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, syncs ? 1U : 2U}));
  }
}

TEST_F(Copies, AFailedSyncLeavesNoFile) {
  cluster.disk(second).syncs = false;
  put(Worth::recomputable);
  EXPECT_THAT(cluster.disk(second).unsynced, IsEmpty());
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 2}));
}

TEST_F(Copies, OneThatIsLostBeforeThePutEndsIsMadeAgain) {
  cluster.disk("n0").latency = 500ms;
  cluster.world.after(100ms, [&] {
    cluster.cut_power(second);
    cluster.disk(second).files.clear();
    cluster.announce(second, Member::State::down);
  });
  ASSERT_EQ(cluster.put(id, bytes), "");
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 2}));
}

TEST_F(Copies, TheThirdIsMadeWhicheverNodeHasPutThePiece) {
  cluster.world.run_for(5s);
  cluster.stores[cluster.preferred(id, 3)]->put(id, bytes, Worth::precious, [](const auto&) {});
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {0, 1, 2}));
}

TEST_F(Copies, ThatLackAreReportedFromTheChangeUntilTheyAreMade) {
  put(Worth::recomputable);
  cluster.disk(cluster.preferred(id, 2)).set_hung(true);
  cluster.announce(second, Member::State::down);
  EXPECT_EQ(shortfall().layout, 0U);
  cluster.world.run_for(5s);
  EXPECT_EQ(shortfall().layout, layout(cluster.view.members));
  EXPECT_EQ(shortfall().pieces, 1U);
  EXPECT_EQ(count(), 1U);
  cluster.disk(cluster.preferred(id, 2)).set_hung(false);
  cluster.world.run_for(100ms);
  EXPECT_EQ(shortfall().pieces, 0U);
  EXPECT_EQ(count(), 2U);
}

TEST_F(Copies, OneCutLinkHoldsNeitherADrainNorAWarning) {
  put(Worth::precious);
  cluster.world.network.tap = [this](const sim::Message& message) {
    return Names{message.from, message.to} != Names{"n0", second};
  };
  const NodeName fourth = cluster.preferred(id, 3);
  cluster.announce(fourth, Member::State::down);
  cluster.world.run_for(10s);
  EXPECT_EQ(shortfall().pieces, 0U);
  cluster.announce(fourth, Member::State::up);
  cluster.announce("n0", Member::State::draining);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.stores["n0"]->drained(); }, 15s));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(id), cluster.first(id, {1, 2, 3}));
}

TEST_F(Copies, ANodeThatCannotListItsOwnUsesTheOthers) {
  put(Worth::precious);
  cluster.cut_power("n0");
  cluster.disk("n0").lists = false;
  cluster.start("n0");
  const Duration began = cluster.world.now();
  EXPECT_TRUE(cluster.get("n0", id).bytes == bytes);
  EXPECT_EQ(cluster.put(item_piece("n0", 2), some_bytes(3 * chunk_size)), "");
  EXPECT_EQ(cluster.get("n0", item_piece("n0", 3)).status, Fetched::Status::unreachable);
  EXPECT_LT(cluster.world.now() - began, 1s);
}

TEST_F(Copies, AThirdForWhichNoDiskHasRoomIsNotReported) {
  put(Worth::precious);
  cluster.disk(cluster.preferred(id, 3)).capacity = 0;
  cluster.world.run_for(5s);
  cluster.announce(second, Member::State::down);
  cluster.world.run_for(1s);
  EXPECT_EQ(shortfall().pieces, 1U);
  cluster.world.run_for(4s);
  EXPECT_FALSE(cluster.world.run_until([&] { return shortfall().pieces > 0; }, 3min));
}

}  // namespace
}  // namespace adhex::store
