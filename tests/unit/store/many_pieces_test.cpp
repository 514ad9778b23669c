// Every walk over pieces is bounded, and leaves none out.
#include <gmock/gmock.h>

#include "protocol/piece_calls.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

using testing::IsEmpty;

const Bytes bytes = some_bytes(10);

/// Gives a stopped node a copy.
void plant(StoreCluster& cluster, const NodeName& node, const PieceId& id,
           Worth worth = Worth::precious) {
  std::string file;
  for (const Bytes& part : to_file(id, Copy::of(bytes, checksum(bytes.view()), worth)))
    file += part.view();
  cluster.disk(node).files[FileName{id, worth}.text()] = Bytes::copy(file);
}

void restart_with(StoreCluster& cluster, const std::vector<PieceId>& ids) {
  for (const Member& member : cluster.view.members) {
    cluster.cut_power(member.name);
    for (const PieceId& id : ids) plant(cluster, member.name, id);
  }
  for (const Member& member : cluster.view.members) cluster.start(member.name);
}

std::vector<PieceId> items(std::uint32_t count) {
  std::vector<PieceId> ids;
  ids.reserve(count);
  for (std::uint32_t save = 1; save <= count; ++save) ids.push_back(item_piece("n0", save));
  return ids;
}

std::vector<Hash> inputs(std::uint64_t count) {
  std::vector<Hash> contents;
  contents.reserve(count);
  for (std::uint64_t i = 1; i <= count; ++i) contents.push_back({mix(i), mix(~i)});
  return contents;
}

std::vector<PieceId> pieces_of(const std::vector<Hash>& contents) {
  std::vector<PieceId> ids;
  ids.reserve(contents.size());
  for (const Hash& content : contents) ids.push_back({.content = content});
  return ids;
}

std::vector<Hash> missing(StoreCluster& cluster, const std::vector<Hash>& contents) {
  return cluster.await<std::vector<Hash>>(
      [&](auto done) { cluster.stores["n0"]->find_inputs("", contents, done); });
}

TEST(ManyPieces, AreAskedAboutAFewAtATimeHoweverOftenTheViewChanges) {
  StoreCluster cluster("ab");
  restart_with(cluster, items(10'000));
  cluster.world.host("n1").pause();
  std::size_t sent = 0;
  cluster.world.network.tap = [&](const sim::Message& message) {
    sent += message.bytes.size();
    return true;
  };
  for (int change = 0; change < 15; ++change) {
    ++cluster.view.members[1].incarnation;
    cluster.stores["n0"]->set_view(std::make_shared<View>(cluster.view));
    cluster.world.run_for(100ms);
  }
  cluster.world.run_for(2500ms);
  EXPECT_LT(sent, 100'000U);
}

TEST(ManyPieces, AreSoonCountedThoughALinkIsCut) {
  StoreCluster cluster("ab");
  cluster.world.network.cuts = {{"n0", "n1"}, {"n1", "n0"}};
  restart_with(cluster, items(5000));
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.stores["n0"]->shortfall().layout, layout(cluster.view.members));
  EXPECT_EQ(cluster.stores["n0"]->shortfall().pieces, 5000U);
}

TEST(ManyPieces, AreAllRepairedThoughTheViewNeverRests) {
  StoreCluster cluster("ab");
  cluster.world.network.delay = 20ms;
  cluster.cut_power("n0");
  for (const PieceId& id : items(2000)) plant(cluster, "n0", id);
  cluster.start("n0");
  for (int change = 0; change < 600; ++change) {
    ++cluster.view.members[0].incarnation;
    cluster.announce("n0", Member::State::up);
    cluster.world.run_for(30ms);
  }
  EXPECT_EQ(cluster.disk("n1").files.size(), 2000U);
}

/// Many pieces have all their copies, and one member has none of them.
class AnEmptyMember : public testing::Test {
 protected:
  AnEmptyMember() {
    for (const Member& member : cluster.view.members) cluster.cut_power(member.name);
    for (const PieceId& id : pieces) {
      for (const NodeName& holder : cluster.first(id, {0, 1, 2})) plant(cluster, holder, id);
    }
    for (const Member& member : cluster.view.members) cluster.start(member.name);
    cluster.world.run_for(5s);
    cluster.world.network.tap = [this](const sim::Message& message) {
      sent += message.bytes.size();
      return true;
    };
  }
  void restart(const NodeName& name, Member::State state) {
    cluster.announce(name, Member::State::down);
    cluster.world.run_for(500ms);
    ++std::ranges::find(cluster.view.members, name, &Member::name)->incarnation;
    cluster.announce(name, state);
    cluster.world.run_for(500ms);
  }

  StoreCluster cluster{"abcde"};
  const std::vector<PieceId> pieces = items(10'000);
  const NodeName empty = cluster.preferred(pieces.front(), 4);
  std::size_t sent = 0;
};

TEST_F(AnEmptyMember, ThatIsDrainedCostsNothingByRestarting) {
  restart(empty, Member::State::draining);
  sent = 0;
  restart(empty, Member::State::draining);
  EXPECT_EQ(sent, 0U);
}

TEST_F(AnEmptyMember, ThatIsUpHasFewPiecesCountedAgain) {
  restart(empty, Member::State::up);
  const std::size_t for_empty = std::exchange(sent, 0);
  EXPECT_EQ(cluster.stores["n0"]->shortfall().layout, layout(cluster.view.members));
  ++std::ranges::find(cluster.view.members, "n0", &Member::name)->incarnation;
  cluster.announce("n0", Member::State::up);
  cluster.world.run_for(1s);
  EXPECT_LT(for_empty, sent / 5);
}

/// n0 alone has some inputs. Before them in every order, it has many pieces that lack other copies.
class LastCopies : public testing::Test {
 protected:
  LastCopies() {
    for (const Member& member : cluster.view.members) cluster.cut_power(member.name);
    for (const PieceId& id : items(500)) plant(cluster, "n0", id, Worth::recomputable);
    for (const PieceId& id : last) plant(cluster, "n0", id);
    for (const Member& member : cluster.view.members) cluster.disk(member.name).latency = 5ms;
  }
  void start() {
    for (const NodeName name : {"n1", "n2", "n0"}) cluster.start(name);
  }
  bool are_copied(std::size_t copies) {
    return std::ranges::all_of(last, [&](const PieceId& id) {
      return std::ranges::count_if(cluster.view.members, [&](const Member& member) {
               return cluster.file(member.name, id).has_value();
             }) >= std::ptrdiff_t(copies);
    });
  }

  StoreCluster cluster{"abc"};
  const std::vector<PieceId> last = pieces_of(inputs(200));
};

TEST_F(LastCopies, OfWhatIsPreciousAreCopiedBeforeAnythingElse) {
  start();
  ASSERT_TRUE(cluster.world.run_until([&] { return are_copied(2); }, 1min));
  EXPECT_LT(cluster.disk("n1").files.size() + cluster.disk("n2").files.size(), last.size() + 50);
  EXPECT_GT(cluster.stores["n0"]->shortfall().pieces, last.size());
  cluster.world.run_for(1min);
  EXPECT_TRUE(are_copied(3));
  EXPECT_EQ(cluster.stores["n0"]->shortfall().pieces, 0U);
}

TEST_F(LastCopies, OneThatAJobWaitsForGoesBeforeTheOthers) {
  start();
  cluster.world.run_for(50ms);
  const PieceId awaited = std::ranges::max(last);
  cluster.stores["n0"]->count_copies({awaited}, true, [](const Counted& /*found*/) {});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.holders(awaited).size() > 1; }, 1min));
  EXPECT_LT(cluster.disk("n1").files.size() + cluster.disk("n2").files.size(), last.size() * 3 / 4);
}

TEST_F(LastCopies, AreSoonTriedAgainAfterFailedWrites) {
  for (const NodeName name : {"n1", "n2"}) cluster.disk(name).writable = false;
  for (const NodeName name : {"n1", "n2"}) cluster.disk(name).latency = 100us;
  start();
  cluster.world.run_for(3s);
  ASSERT_FALSE(are_copied(2));
  cluster.disk("n1").writable = true;
  EXPECT_TRUE(cluster.world.run_until([&] { return are_copied(2); }, 3s));
}

TEST(ManyPieces, AreAllReviewedAndInputsDoNotWaitForItems) {
  StoreCluster cluster("a");
  std::vector<PieceId> ids = items(5000);
  ids.push_back({.content = {1, 2}});
  restart_with(cluster, ids);
  cluster.world.run_for(input_grace);
  std::set<ItemId> reviewed;
  for (int review = 0; review < 5; ++review) {
    cluster.world.run_for(3min);
    const Holdings holdings = cluster.stores["n0"]->review();
    EXPECT_LE(holdings.items.size(), 1024U);
    EXPECT_EQ(holdings.inputs.size(), 1U);
    reviewed.insert(holdings.items.begin(), holdings.items.end());
  }
  EXPECT_EQ(reviewed.size(), 5000U);
}

TEST(Inputs, ARepeatedLookupJoinsTheOneThatIsStillReading) {
  StoreCluster cluster("ab");
  std::vector<Hash> contents = inputs(500);
  restart_with(cluster, pieces_of(contents));
  cluster.world.run_for(1s);
  cluster.disk("n1").latency = 8s;
  contents.push_back({1, 2});
  cluster.stores["n0"]->find_inputs("", contents, [](const auto& /*missing*/) {});
  cluster.world.run_for(12s);
  const Duration repeated = cluster.world.now();
  EXPECT_THAT(missing(cluster, contents), testing::ElementsAre(contents.back()));
  EXPECT_LT(cluster.world.now() - repeated, 5s);
}

TEST(Inputs, AreStoredAndFoundHoweverManyDisksAreFull) {
  StoreCluster cluster("abcdefghijklmnopqrstuvwxyz0123456789");
  for (const Member& member : cluster.view.members) {
    if (member.name != "n1" && member.name != "n2") cluster.disk(member.name).capacity = 0;
  }
  const std::vector<Hash> contents = inputs(20);
  ASSERT_EQ(missing(cluster, contents).size(), contents.size());
  for (const PieceId& id : pieces_of(contents)) {
    const auto put = [&](auto done) {
      cluster.stores["n0"]->put(id, bytes, Worth::precious, done);
    };
    ASSERT_EQ(cluster.await<std::optional<PutError>>(put), std::nullopt);
  }
  EXPECT_THAT(missing(cluster, contents), IsEmpty());

  for (Member& member : cluster.view.members) {
    if (cluster.disk(member.name).capacity == 0) member.defect = Defect::Kind::disk;
  }
  cluster.announce("n0", Member::State::up);
  EXPECT_THAT(missing(cluster, {contents.begin() + 1, contents.end()}), IsEmpty());
}

}  // namespace
}  // namespace adhex::store
