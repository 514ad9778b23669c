#include <gmock/gmock.h>

#include <random>

#include "store/requests.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

using testing::HasSubstr;

const PieceId piece = item_piece("n0");
const Bytes small = some_bytes(100);

TEST(Put, IsSyncedAtHomeAndOnTheNextNodeWhenItAnswers) {
  for (const std::size_t size : {0UL, 100UL, chunk_size, chunk_size + 1, 20 * chunk_size}) {
    StoreCluster cluster("abcde");
    const Bytes bytes = some_bytes(size);
    EXPECT_EQ(cluster.put(piece, bytes), "");
    EXPECT_EQ(cluster.holders(piece), (Names{"n0", cluster.preferred(piece, 1)}));
    EXPECT_TRUE(cluster.get(cluster.preferred(piece, 4), piece).bytes == bytes) << size;
  }
}

TEST(Put, WritesNoCopyOfBytesThatChangedAfterTheirChecksum) {
  for (const std::size_t size : {100UL, chunk_size + 1}) {
    StoreCluster cluster("abcde");
    const auto [bytes, values] = Bytes::allocate<char>(size);
    std::fill_n(values, size, 'x');
    const Put put = cluster.await<Put>([&, &bytes = bytes, values = values](auto done) {
      cluster.stores["n0"]->put(piece, bytes, checksum(bytes.view()), Worth::precious, done);
      values[50] ^= 1;
    });
    EXPECT_THAT(put.error.value_or(PutError()).reason, HasSubstr("changed in memory")) << size;
    const Names sound = cluster.holders(piece);
    for (const Member& member : cluster.view.members)
      EXPECT_EQ(cluster.file(member.name, piece).has_value(), sound.contains(member.name));
  }
}

TEST(Put, CountsNoCopyThatChangedOnItsWay) {
  StoreCluster cluster("abcde");
  cluster.world.network.tap = [&, to = cluster.preferred(piece, 1)](sim::Message& message) {
    std::string bytes(message.bytes.view());
    const std::size_t place = bytes.find(small.view());
    if (message.to != to || place == std::string::npos) return true;
    bytes[place] ^= 1;
    message.bytes = Bytes::copy(bytes);
    return true;
  };
  EXPECT_EQ(cluster.put(piece, small), "");
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 2}));
}

TEST(Put, CountsTwoNodesOfOneMachineOnce) {
  StoreCluster cluster("aaab");
  EXPECT_EQ(cluster.put(piece, small), "");
  EXPECT_EQ(cluster.holders(piece), (Names{"n0", "n3"}));
  cluster.cut_power("n3");
  EXPECT_THAT(cluster.put(item_piece("n0", 2), small), HasSubstr("only 1 of the 2 machines"));
}

TEST(Put, NeedsOneCopyOnlyInAClusterMadeWithOneMachine) {
  StoreCluster cluster("aa");
  EXPECT_THAT(cluster.put(piece, small), HasSubstr("no other machine"));
  cluster.view.single_machine = true;
  cluster.announce("n0", Member::State::up);
  EXPECT_EQ(cluster.put(piece, small), "");
}

TEST(Put, AsksAnotherNodeWhenOneTakesFarTooLongAndThenPassesItOver) {
  StoreCluster cluster("abcde");
  const Bytes large = some_bytes(2 * chunk_size);
  cluster.put(item_piece("n0", 0), large);
  cluster.disk(cluster.preferred(piece, 1)).bytes_per_second = 5e4;
  for (const auto& [save, limit] : {std::pair(1, 4000ms), std::pair(2, 100ms)}) {
    const Duration before = cluster.world.now();
    EXPECT_EQ(cluster.put(item_piece("n0", save), large), "");
    EXPECT_LT(cluster.world.now() - before, limit);
    EXPECT_EQ(cluster.holders(item_piece("n0", save)), cluster.first(piece, {0, 2}));
  }
}

TEST(Put, SoonMakesNoExtraCopiesWhenAllDisksTurnSlow) {
  StoreCluster cluster("abcde");
  cluster.put(item_piece("n0", 0), some_bytes(2 * chunk_size));
  for (const Member& member : cluster.view.members)
    cluster.disk(member.name).bytes_per_second = 2e5;
  for (int save = 1; save <= 3; ++save) {
    EXPECT_EQ(cluster.put(item_piece("n0", save), some_bytes(2 * chunk_size)), "");
    cluster.world.run_for(6s);
    EXPECT_EQ(cluster.holders(item_piece("n0", save)).size(), save == 1 ? 3U : 2U);
  }
}

TEST(Get, ReadsFromAHolderWithASlowLinkLast) {
  StoreCluster cluster("abcde");
  EXPECT_EQ(cluster.put(piece, small), "");
  cluster.view.members[0].slow_link = true;
  cluster.announce("n0", Member::State::up);
  cluster.world.host("n0").pause();
  const Duration before = cluster.world.now();
  EXPECT_TRUE(cluster.get(cluster.preferred(piece, 4), piece).bytes == small);
  EXPECT_LT(cluster.world.now() - before, 100ms);
}

TEST(Get, ReadsAnotherNodesSaveFromItsSecondCopies) {
  StoreCluster cluster("abcdef");
  PieceId id = piece;
  id.item.name = "adjoint";
  ASSERT_EQ(cluster.put(id, small), "");
  const Names holders = cluster.holders(id);
  const NodeName heir = holders.contains("n1") ? "n2" : "n1";
  Names asked;
  cluster.world.network.tap = [&](const sim::Message& message) {
    if (message.from == heir && message.to != heir) asked.insert(message.to);
    return true;
  };
  EXPECT_EQ(cluster.get(heir, id).bytes, small);
  EXPECT_EQ(asked, Names{*holders.rbegin()});
}

TEST(Put, PassesOverSilentAndFullNodes) {
  StoreCluster cluster("abcde");
  cluster.world.host(cluster.preferred(piece, 1)).pause();
  cluster.disk(cluster.preferred(piece, 2)).capacity = 50;
  EXPECT_EQ(cluster.put(piece, small), "");
  EXPECT_EQ(cluster.holders(piece), cluster.first(piece, {0, 3}));
  const Duration before = cluster.world.now();
  EXPECT_EQ(cluster.put(item_piece("n0", 2), small), "");
  EXPECT_LT(cluster.world.now() - before, 100ms) << "it waited for the silent node again";
}

// The time of a save sets the interval to the next, so such a wait would cost twice over.
TEST(Put, NeverWaitsOutTheSilenceOfAMemberIfAnotherAnswers) {
  StoreCluster cluster("abcd");
  const NodeName first = cluster.preferred(piece, 1);
  cluster.world.host(first).pause();
  for (int save = 1; save <= 3; ++save) {
    const Duration before = cluster.world.now();
    for (int part = 0; part < 4; ++part)
      EXPECT_EQ(cluster.put(item_piece("n0", 4 * save + part), some_bytes(2 * chunk_size)), "");
    EXPECT_LT(cluster.world.now() - before, 1s) << save;
    cluster.world.run_for(8s);
  }
  cluster.world.host(first).resume();
  cluster.world.run_for(8s);
  EXPECT_EQ(cluster.put(piece, small), "");
  EXPECT_EQ(cluster.holders(piece), (Names{"n0", first}));
}

TEST(Put, PassesOverAHungDisk) {
  StoreCluster cluster("abc");
  cluster.disk("n0").latency = 1h;
  EXPECT_EQ(cluster.put(piece, small), "");
  EXPECT_EQ(cluster.holders(piece), (Names{"n1", "n2"}));
}

TEST(Put, CheckpointsLeaveRoomForPreciousPieces) {
  StoreCluster cluster("ab");
  cluster.disk("n1").capacity = 200'000;
  const Bytes bytes = some_bytes(10'000);
  std::uint32_t save = 0;
  std::string error;
  while (error.empty()) error = cluster.put(item_piece("n0", ++save), bytes);
  EXPECT_GT(save, 15U);
  EXPECT_THAT(error, HasSubstr("n1: its disk is full"));
  EXPECT_EQ(cluster.put(item_piece("n0", ++save), bytes, Worth::precious), "");
}

TEST(Put, SaysByItsKindWhetherRoomIsLacking) {
  StoreCluster cluster("ab");
  std::uint32_t save = 0;
  const auto put = [&](std::size_t size) {
    return cluster.await<std::optional<PutError>>([&](auto done) {
      cluster.stores["n0"]->put(item_piece("n0", ++save), some_bytes(size), Worth::precious, done);
    });
  };
  cluster.disk("n1").capacity = 200'000;
  EXPECT_EQ(put(300'000).value().kind, PutError::Kind::lacks_room_for_good);
  ASSERT_FALSE(put(100'000));
  EXPECT_EQ(put(120'000).value().kind, PutError::Kind::lacks_room);
  cluster.world.host("n1").kill();
  EXPECT_EQ(put(10).value().kind, PutError::Kind::other);
}

PutError::Kind kind_of_failed_put(StoreCluster& cluster) {
  const auto put = [&](auto done) {
    cluster.stores["n0"]->put(piece, small, Worth::precious, done);
  };
  return cluster.await<std::optional<PutError>>(put).value().kind;
}

TEST(Put, SoonSaysThatItsNodeIsCutOffIfSeveralSilentMembersAreUp) {
  StoreCluster cluster("abcdefgh");
  for (int node = 1; node < 8; ++node) cluster.world.host(fmt::format("n{}", node)).pause();
  EXPECT_EQ(kind_of_failed_put(cluster), PutError::Kind::cut_off);
  EXPECT_LT(cluster.world.now(), 3s);
  for (int node = 2; node < 8; ++node)
    cluster.announce(fmt::format("n{}", node), Member::State::down);
  EXPECT_EQ(kind_of_failed_put(cluster), PutError::Kind::other);
}

TEST(Put, SendsASlowPieceOnce) {
  StoreCluster cluster("abc");
  cluster.world.network.bytes_per_second = 400e3;
  std::size_t sent = 0;
  cluster.world.network.tap = [&](const sim::Message& message) {
    sent += message.bytes.size();
    return true;
  };
  const Bytes bytes = some_bytes(32 * chunk_size);
  EXPECT_EQ(cluster.put(piece, bytes), "");
  EXPECT_GT(cluster.world.now(), 40s);
  EXPECT_LT(sent, bytes.size() + chunk_size / 2);
}

TEST(Put, OfFourCheckpointsHoldsGhostsUpLittleAndStillFillsALongLink) {
  for (const Duration delay : {1ms, 10ms, 40ms}) {
    StoreCluster cluster("abcdef");
    cluster.world.network.bytes_per_second = 100e6;
    cluster.world.network.delay = delay;
    int left = 4;
    for (std::uint32_t block = 0; block < 4; ++block) {
      PieceId id = item_piece("n0");
      id.item.name = "adjoint";
      id.nonce = id.block = block;
      cluster.stores["n0"]->put(id, some_bytes(32 * chunk_size), Worth::recomputable,
                                [&](const auto& error) { left -= error ? 0 : 1; });
    }
    const Duration began = cluster.world.now();
    bool has_come = false;
    cluster.world.host("n1").listen(Channel::ghosts, [&](auto&&...) { has_come = true; });
    Duration longest{};
    while (left > 0) {
      const Duration sent = cluster.world.now();
      ASSERT_LT(sent - began, 1100ms);
      cluster.world.host("n0").send("n1", Channel::ghosts, some_bytes(100));
      cluster.world.run_until([&] { return std::exchange(has_come, false); }, 1s);
      longest = std::max(longest, cluster.world.now() - sent - delay);
    }
    EXPECT_LT(longest, 60ms + 5 * delay);
  }
}

TEST(Put, OutlastsALossyNetwork) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    StoreCluster cluster("abcd", seed);
    cluster.world.network.loss = cluster.world.network.duplication = 0.2;
    cluster.world.network.reordering = 0.3;
    const Bytes bytes = some_bytes(3 * chunk_size + seed, seed);
    EXPECT_EQ(cluster.put(piece, bytes), "");
    EXPECT_GE(cluster.holders(piece).size(), 2U);
    EXPECT_TRUE(cluster.get(cluster.preferred(piece, 3), piece).bytes == bytes);
  }
}

TEST(Get, FindsACopyFarFromWhereItBelongs) {
  StoreCluster cluster("abcdefgh");
  ASSERT_EQ(cluster.put(piece, small), "");
  const NodeName far = cluster.preferred(piece, 6);
  cluster.cut_power(far);
  cluster.disk(far).files = cluster.disk("n0").files;
  cluster.start(far);
  for (const NodeName& node : cluster.first(piece, {0, 1})) cluster.cut_power(node);
  EXPECT_TRUE(cluster.get(cluster.preferred(piece, 3), piece).bytes == small);
}

TEST(Get, SaysLostOnlyWhenEveryMemberHasAnswered) {
  StoreCluster cluster("abcd");
  ASSERT_EQ(cluster.put(piece, small), "");
  const NodeName second = cluster.preferred(piece, 1);
  cluster.damage("n0", piece);
  cluster.cut_power(second);
  cluster.announce(second, Member::State::down);
  EXPECT_EQ(cluster.get("n0", piece).status, Fetched::Status::unreachable);
  cluster.damage(second, piece);
  cluster.start(second);
  EXPECT_EQ(cluster.get("n0", piece).status, Fetched::Status::lost);
}

TEST(Get, LooksBeyondAViewThatLacksTheHolders) {
  StoreCluster cluster("abc");
  ASSERT_EQ(cluster.put(piece, small), "");
  const NodeName stale = cluster.preferred(piece, 2);
  View alone = cluster.view;
  std::erase_if(alone.members, [&](const Member& member) { return member.name != stale; });
  cluster.stores[stale]->set_view(std::make_shared<View>(alone));
  EXPECT_TRUE(cluster.get(stale, piece).bytes == small);
}

TEST(File, EveryFlippedBitAndEveryCutIsNoticed) {
  std::string file;
  for (const Bytes& part :
       to_file(piece, Copy::of(small, checksum(small.view()), Worth::precious))) {
    file += part.view();
  }
  ASSERT_TRUE(from_file(piece, Bytes::copy(file)));
  EXPECT_FALSE(from_file(item_piece("n1"), Bytes::copy(file)));
  for (std::size_t bit = 0; bit < 8 * file.size(); ++bit) {
    std::string flipped = file;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(from_file(piece, Bytes::copy(flipped))) << bit;
    EXPECT_FALSE(from_file(piece, Bytes::copy(file.substr(0, bit / 8)))) << bit;
  }
}

TEST(File, ItsNameGivesItsIdBack) {
  PieceId summed = item_piece("n=1");
  summed.sum = short_sum({0x00ff2b2d403d0100, 0}, 8);
  summed.nonce = 9;
  for (const PieceId& id :
       {item_piece("rack-2.node-7", 3, 511), summed, PieceId{.content = {1, ~0UL}}}) {
    EXPECT_EQ(FileName::parse(FileName{id, Worth::precious}.text()).value().id, id);
  }
  for (const char* stray : {"", "pieces-1/notes.txt", "pieces-1/precious-1-1-1-a-0-x/y"}) {
    EXPECT_FALSE(FileName::parse(stray)) << stray;
  }
}

TEST(Ring, GivesEachOfAThousandNodesOneOthersCopies) {
  const auto view = std::make_shared<View>();
  for (int i = 1000; i < 2000; ++i) {
    view->members.push_back({std::to_string(i), "", std::to_string(i), Member::State::up});
  }
  const Ring ring(view);
  Names seconds;
  for (const Member& member : view->members) {
    const auto holders = ring.holders(item_piece(member.name), 2);
    EXPECT_EQ(holders[0], &member);
    seconds.insert(holders[1]->name);
  }
  EXPECT_EQ(seconds.size(), view->members.size());

  std::map<NodeName, int> taken;
  for (const Member& member : view->members) {
    Names sharers;
    for (std::uint32_t piece = 0; piece < 240; ++piece) {
      PieceId id = item_piece(member.name, 16 * (piece / 4), piece % 4);
      id.item.name = "state.16";
      const auto holders = ring.holders(id, 2);
      EXPECT_EQ(holders[0], &member);
      sharers.insert(holders[1]->name);
      ++taken[holders[1]->name];
    }
    EXPECT_EQ(sharers.size(), 4U);
  }
  for (const auto& [name, count] : taken) EXPECT_EQ(count, 240) << name;
}

TEST(Ring, GivesEachNodeAsManyPiecesOfEverySaveAsItMakes) {
  const auto view = std::make_shared<View>();
  Placement placement{.nonce = mix(1)};
  for (int i = 10; i < 42; ++i) {
    placement.nodes.push_back(std::to_string(i));
    view->members.push_back({std::to_string(i), "", std::to_string(i), Member::State::up});
    placement.node_of_block.insert(placement.node_of_block.end(), 4, i - 10);
  }
  std::ranges::shuffle(placement.node_of_block, std::mt19937(1));
  const Ring ring(view);
  for (std::uint32_t save = 1; save < 20; ++save) {
    std::map<NodeName, Names> homes;
    for (std::uint32_t block = 0; block < 128; ++block) {
      const PieceId id = placement.piece({7, 1, save, "adjoint"}, block, "");
      homes[ring.holders(id, 2)[1]->name].insert(id.home);
    }
    for (const NodeName& node : placement.nodes) EXPECT_EQ(homes[node].size(), 4U) << node;
  }
}

TEST(Put, KeepsWithinALimitBelowTheDisksSize) {
  StoreCluster cluster("ab");
  cluster.stores["n1"]->limit_to(100'000);
  EXPECT_EQ(cluster.put(item_piece("n0", 1), some_bytes(60'000)), "");
  EXPECT_NE(cluster.put(item_piece("n0", 2), some_bytes(60'000)), "");
}

}  // namespace
}  // namespace adhex::store
