#include "protocol/piece_calls.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

const PieceId piece = item_piece("n0");
const Bytes bytes = some_bytes(1000);

TEST(Repair, OnlyPreciousPiecesGetAThirdCopy) {
  StoreCluster cluster("abcde");
  const PieceId checkpoint = item_piece("n0", 2);
  cluster.world.run_for(5s);
  ASSERT_EQ(cluster.put(piece, bytes, Worth::precious), "");
  ASSERT_EQ(cluster.put(checkpoint, bytes), "");
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 1, 2}));
  EXPECT_EQ(cluster.holders(checkpoint), cluster.first(piece, {0, 1}));
}

TEST(Repair, ReplacesALostNodesCopyAndDropsTheSurplusWhenItReturns) {
  StoreCluster cluster("abcde");
  ASSERT_EQ(cluster.put(piece, bytes), "");
  cluster.cut_power("n0");
  cluster.disk("n0").files.clear();
  cluster.announce("n0", Member::State::down);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {1, 2}));
  cluster.start("n0");
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 1}));
}

TEST(Repair, KeepsASurplusCopyUntilTheOthersAreSound) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(piece, bytes), "");
  cluster.announce("n0", Member::State::down);
  cluster.world.run_for(5s);
  ASSERT_EQ(cluster.holders(piece).size(), 3U);
  for (const NodeName& node : cluster.first(piece, {0, 1})) cluster.damage(node, piece);
  cluster.announce("n0", Member::State::up);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 1}));
}

TEST(Repair, ANodeThatIsTakenForDownKeepsItsCopies) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(piece, bytes, Worth::precious), "");
  cluster.announce("n0", Member::State::down);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.holders(piece).size(), 3U);
}

TEST(Repair, TheScrubFindsDamageThatNoOneReads) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(piece, bytes), "");
  cluster.damage("n0", piece);
  cluster.world.run_for(35s);
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 1}));
  EXPECT_EQ(cluster.stores["n0"]->damaged(), 1U);
}

/// n0 finds its copy damaged while the only other holder is cut off, and no view says so.
struct Mending : testing::Test {
  Mending() {
    EXPECT_EQ(cluster.put(piece, bytes), "");
    cluster.world.run_for(5s);
    cluster.damage("n0", piece);
    network().mute = network().deaf = {cluster.preferred(piece, 1)};
    EXPECT_EQ(cluster.get("n0", piece).status, Fetched::Status::unreachable);
    cluster.world.run_for(30s);
  }
  sim::Network& network() { return cluster.world.network; }
  void heal() {
    network().mute = network().deaf = {};
    cluster.world.run_for(10s);
  }
  std::uint64_t lacking() { return cluster.stores["n0"]->shortfall().pieces; }

  StoreCluster cluster{"abc"};
};

TEST_F(Mending, ADamagedCopyIsCountedUntilItHasBeenFetched) {
  EXPECT_EQ(lacking(), 1U);
  heal();
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 1}));
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(Mending, OrUntilItIsKnownToBeLost) {
  cluster.damage(cluster.preferred(piece, 1), piece);
  heal();
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(Mending, OrUntilTheLeaderCallsItGarbage) {
  const Holdings asked = cluster.stores["n0"]->review();
  EXPECT_EQ(asked.items, std::vector{piece.item});
  cluster.stores["n0"]->collect(asked);
  cluster.world.run_for(10s);
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(Mending, OrUntilOthersHaveTwoCopiesThatItHasNoRoomFor) {
  cluster.disk("n0").capacity = 0;
  heal();
  EXPECT_EQ(cluster.holders(piece).size(), 2U);
  EXPECT_EQ(lacking(), 0U);
}

TEST(Repair, ADrainingNodeMayLeaveOnlyOnceTwoOtherMachinesHoldItsPieces) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(piece, bytes), "");
  cluster.cut_power("n2");
  cluster.announce("n2", Member::State::down);
  cluster.announce("n0", Member::State::draining);
  cluster.world.run_for(100s);
  EXPECT_FALSE(cluster.stores["n0"]->drained());
  cluster.start("n2");
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.stores["n0"]->drained(); }, 10s));
  EXPECT_TRUE(cluster.holders(piece).contains("n1") && cluster.holders(piece).contains("n2"));
}

TEST(Repair, ADrainHandsOnTheBackupsThatWereSetAside) {
  StoreCluster cluster("abbcd");
  const std::string name = "records/set-aside/1.bak";
  const Bytes backup = some_bytes(2 * chunk_size + 5);
  cluster.disk("n0").files[name] = backup;
  cluster.disk("n3").capacity = cluster.disk("n4").capacity = 0;
  cluster.announce("n0", Member::State::draining);
  cluster.world.run_for(30s);
  EXPECT_FALSE(cluster.stores["n0"]->drained());
  cluster.disk("n4").capacity = sim::SimDisk::usual_capacity;
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.stores["n0"]->drained(); }, 10s));
  for (const NodeName node : {"n1", "n4"})
    EXPECT_TRUE(cluster.disk(node).files[name].view() == backup.view()) << node;
}

TEST(Repair, BackupsOutlastKeepersThatAreReplacedInTurnUntilTheyAreDeleted) {
  StoreCluster cluster("abcd");
  const std::string name = "records/set-aside/1.bak";
  const Bytes backup = some_bytes(chunk_size + 5);
  const std::vector<NodeName> keepers{"n0", "n1", "n2"};
  cluster.disk("n1").files[name] = backup;
  cluster.records = {.keepers = keepers, .with_set_aside = keepers};
  for (const NodeName& node : keepers) {
    cluster.cut_power(node);
    cluster.disk(node).files.clear();
    ++std::ranges::find(cluster.view.members, node, &Member::name)->incarnation;
    cluster.start(node);
    cluster.world.run_for(1s);
  }
  for (const NodeName& node : keepers) {
    EXPECT_TRUE(cluster.disk(node).files[name].view() == backup.view()) << node;
    cluster.disk(node).files.erase(name);
    cluster.world.run_for(10s);
  }
  for (const Member& member : cluster.view.members)
    EXPECT_FALSE(cluster.disk(member.name).files.contains(name)) << member.name;
}

TEST(Repair, ADrainedNodeTakesNothingFromOneWithAnOlderView) {
  StoreCluster cluster("abc");
  const auto older = std::make_shared<View>(cluster.view);
  cluster.announce(cluster.preferred(piece, 1), Member::State::draining);
  cluster.stores["n0"]->set_view(older);
  ASSERT_EQ(cluster.put(piece, bytes), "");
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 2}));
}

TEST(Repair, NodesWhoseViewsDisagreeNeverLeaveFewerThanTwoCopies) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    StoreCluster cluster("abcde", seed);
    cluster.world.network.jitter = 30ms;
    ASSERT_EQ(cluster.put(piece, bytes), "");
    for (int round = 0; round < 30; ++round) {
      for (const auto& [name, store] : cluster.stores) {
        View view = cluster.view;
        for (Member& member : view.members) {
          if (cluster.world.random.chance(0.4)) member.state = Member::State::draining;
        }
        store->set_view(std::make_shared<View>(view));
      }
      ASSERT_FALSE(cluster.world.run_until([&] { return cluster.holders(piece).size() < 2; }, 3s))
          << "seed " << seed;
    }
  }
}

TEST(Garbage, KeepOnlySparesWhatIsKeptLaterOrAnotherJobs) {
  StoreCluster cluster("ab");
  std::vector<PieceId> ids;
  for (std::uint32_t save = 1; save <= 5; ++save) ids.push_back(item_piece("n0", save));
  ids[4].item = {6, 1, 1, "state"};
  for (const PieceId& id : ids) ASSERT_EQ(cluster.put(id, bytes), "");
  cluster.stores["n0"]->keep_only(7, 1, 3, {ids[1].item});
  cluster.world.run_for(10ms);
  std::vector<bool> held;
  held.reserve(ids.size());
  for (const PieceId& id : ids) held.push_back(cluster.file("n0", id).has_value());
  EXPECT_EQ(held, (std::vector{false, true, false, true, true}));
}

TEST(Garbage, GoesEverywhereThoughRepairCopiesItBack) {
  StoreCluster cluster("abcd");
  const PieceId input{.content = content_hash(bytes)};
  cluster.stores["n0"]->put(input, bytes, Worth::precious, [](const auto& /*error*/) {});
  ASSERT_EQ(cluster.put(piece, bytes), "");
  cluster.world.run_for(input_grace - 1s);
  EXPECT_TRUE(cluster.stores[cluster.preferred(input, 0)]->review().inputs.empty());
  ASSERT_EQ(cluster.holders(input).size(), 3U);
  for (int turn = 0; turn < 3; ++turn) {
    for (const auto& [name, store] : cluster.stores) {
      store->collect(store->review());
      cluster.world.run_for(turn == 0 ? 61s : 1s);
    }
  }
  EXPECT_EQ(cluster.holders(piece), Names());
  EXPECT_EQ(cluster.holders(input), Names());
}

TEST(Garbage, OffersThatFailDoNotAgeAnInput) {
  StoreCluster cluster("abc");
  const PieceId id{.content = content_hash(bytes)};
  cluster.stores["n0"]->put(id, bytes, Worth::precious, [](const auto& /*error*/) {});
  cluster.world.run_for(10s);
  for (const Member& member : cluster.view.members) cluster.disk(member.name).readable = false;
  cluster.get("n1", id);
  for (const Duration end = input_grace - 10s; cluster.world.now() < end;) {
    for (const auto& [name, store] : cluster.stores) store->collect(store->review());
    cluster.world.run_for(1s);
  }
  EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST(Garbage, ALateWordSparesAnInputThatAJobHasFoundSince) {
  StoreCluster cluster("ab");
  NodeStore& store = *cluster.stores["n0"];
  const PieceId input{.content = content_hash(bytes)};
  store.put(input, bytes, Worth::precious, [](const auto& /*error*/) {});
  cluster.world.run_for(2 * input_grace);
  const Holdings word = store.review();
  ASSERT_EQ(word.inputs, std::vector{input.content});
  store.find_inputs("", {input.content}, [](const auto& missing) { EXPECT_TRUE(missing.empty()); });
  cluster.world.run_for(2 * input_grace);
  store.collect(word);
  cluster.world.run_for(10ms);
  EXPECT_EQ(cluster.holders(input).size(), 2U);
}

}  // namespace
}  // namespace adhex::store
