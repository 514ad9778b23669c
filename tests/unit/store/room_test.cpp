// Third copies on full disks.
#include "unit/store/store_cluster.hpp"

namespace adhex::store {
namespace {

constexpr std::size_t piece_size = 20'000;

/// Each disk has room for 30 pieces.
struct SmallDisks : StoreCluster {
  SmallDisks(std::string_view machines, std::uint64_t seed) : StoreCluster(machines, seed) {
    for (const auto& [name, store] : stores) store->limit_to(630'000);
  }

  /// All at once. Each is repeated until it is stored, as a worker does.
  void write(int count, const NodeName& home) {
    for (; count > 0; --count) put_again(item_piece(home, 1, begun++));
  }
  void put_again(const PieceId& id) {
    stores.at(id.home)->put(id, some_bytes(piece_size, id.block), Worth::precious,
                            [=, this](const auto& error) {
                              if (!error) return stored.push_back(id);
                              world.host(id.home).after(500ms, [=, this] { put_again(id); });
                            });
  }
  /// Looks after every event.
  void run_with_two_copies(Duration time) {
    const auto is_short = [this](const PieceId& id) {
      std::set<std::string> machines;
      for (const Member& member : view.members) {
        if (file(member.name, id)) machines.insert(member.machine);
      }
      return machines.size() < 2;
    };
    std::size_t seen = 0;
    const auto some_is_short = [&] {
      std::size_t files = 0;
      for (const Member& member : view.members) files += disk(member.name).files.size();
      return files < std::exchange(seen, files) && std::ranges::any_of(stored, is_short);
    };
    EXPECT_FALSE(world.run_until(some_is_short, time));
  }
  std::uint64_t yieldable() const {
    std::uint64_t sum = 0;
    for (const auto& [name, store] : stores) sum += store->yieldable();
    return sum;
  }

  std::uint32_t begun = 0;
  std::vector<PieceId> stored;
};

TEST(ThirdCopies, MakeWayForFirstAndSecondOnesAndComeBack) {
  SmallDisks cluster("abc", 1);
  cluster.write(28, "n0");
  cluster.run_with_two_copies(10s);
  EXPECT_NEAR(cluster.yieldable(), 28.0 * piece_size, piece_size / 2.0);
  cluster.write(12, "n0");
  cluster.run_with_two_copies(20s);
  EXPECT_EQ(cluster.stored.size(), 40U);
  for (const auto& [name, store] : cluster.stores) store->limit_to(UINT64_MAX);
  cluster.run_with_two_copies(70s);
  for (const PieceId& id : cluster.stored) EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST(ThirdCopies, MakeWayForASaveThatIsOfferedOnce) {
  SmallDisks cluster("abc", 1);
  cluster.write(28, "n0");
  cluster.run_with_two_copies(10s);
  NodeStore& store = *cluster.stores.at("n0");
  ASSERT_EQ(store.room(), 0U);
  EXPECT_GT(store.yieldable_to_saves(), 7 * piece_size);
  int saved = 0;
  for (std::uint32_t block = 100; block < 110; ++block) {
    store.put(item_piece("n0", 1, block), some_bytes(piece_size, block), Worth::recomputable,
              [&](const auto& error) { saved += error ? 0 : 1; });
    cluster.run_with_two_copies(2s);
  }
  EXPECT_EQ(saved, 10);
}

TEST(ThirdCopies, AreInTheShortfallAsSoonAsThereIsRoomAgain) {
  for (const Duration full_for : {15s, 35s, 75s}) {
    SmallDisks cluster("abc", 1);
    cluster.write(28, "n0");
    cluster.run_with_two_copies(10s);
    cluster.write(14, "n0");
    cluster.run_with_two_copies(full_for);
    const auto warns = [&] {
      return std::ranges::any_of(cluster.stores,
                                 [](const auto& node) { return node.second->shortfall().pieces; });
    };
    ASSERT_FALSE(warns());
    for (const auto& [name, store] : cluster.stores) store->limit_to(UINT64_MAX);
    EXPECT_TRUE(cluster.world.run_until(warns, 2s));
    cluster.run_with_two_copies(3s);
    EXPECT_FALSE(warns());
    for (const PieceId& id : cluster.stored) EXPECT_EQ(cluster.holders(id).size(), 3U);
  }
}

TEST(ThirdCopies, LeaveTheRoomThatWasMadeToLastCopies) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SmallDisks cluster("abcdef", seed);
    for (int round = 0; round < 11; ++round) {
      for (const Member& member : cluster.view.members) cluster.write(1, member.name);
      cluster.run_with_two_copies(4s);
    }
    ASSERT_EQ(cluster.stored.size(), 66U);
    cluster.cut_power("n5");
    cluster.disk("n5").files.clear();
    cluster.announce("n5", Member::State::down);
    cluster.world.run_for(15s);
    for (const PieceId& id : cluster.stored) EXPECT_GE(cluster.holders(id).size(), 2U) << seed;
  }
}

TEST(ThirdCopies, MakeWayForLastCopiesOnMoreFullDisksThanAWriteTries) {
  SmallDisks cluster("abcdefghijklmnopqrst", 1);
  for (int round = 0; round < 12; ++round) {
    for (const Member& member : cluster.view.members) cluster.write(1, member.name);
    cluster.world.run_for(4s);
  }
  ASSERT_EQ(cluster.stored.size(), 240U);
  for (Member& member : cluster.view.members) member.defect = Defect::Kind::disk;
  cluster.cut_power("n5");
  cluster.disk("n5").files.clear();
  cluster.announce("n5", Member::State::down);
  cluster.world.run_for(15s);
  for (const PieceId& id : cluster.stored) EXPECT_GE(cluster.holders(id).size(), 2U);
}

// Each piece is on the three disks that it prefers least, which were the last to fill.
TEST(ThirdCopies, AreFoundBehindMoreFullDisksThanAWriteTries) {
  SmallDisks cluster("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN", 1);
  const PieceId id = item_piece("n0");
  const Names last = cluster.first(id, {37, 38, 39});
  for (const auto& [name, store] : cluster.stores) {
    if (!last.contains(name)) store->limit_to(0);
  }
  cluster.write(1, "n0");
  cluster.world.run_for(10s);
  ASSERT_EQ(cluster.holders(id), last);
  for (Member& member : cluster.view.members) {
    member.defect = Defect::Kind::disk;
    ++member.incarnation;
  }
  cluster.stores.at("n0")->limit_to(30'000);
  cluster.announce("n0", Member::State::up);
  cluster.world.run_for(10min);
  EXPECT_EQ(cluster.holders(id).size(), 3U);
  for (const auto& [name, store] : cluster.stores)
    EXPECT_EQ(store->shortfall().pieces + store->shortfall().without_room, 0U) << name;
}

// Each holder is in place of a full disk, so all three doubt their copies at each survey.
TEST(ThirdCopies, GetNoFourthAmongManyFullDisks) {
  SmallDisks cluster("abcdefghijklmnopqrstuvwxyz", 1);
  for (std::size_t place = 0; Member & member : cluster.view.members) {
    const bool is_full = place++ % 4 != 0;
    cluster.stores.at(member.name)->limit_to(is_full ? 0 : UINT64_MAX);
    if (is_full) member.defect = Defect::Kind::disk;
  }
  cluster.announce("n0", Member::State::up);
  for (const Member& member : cluster.view.members) cluster.write(2, member.name);
  const auto has_a_fourth = [&](const PieceId& id) { return cluster.holders(id).size() > 3; };
  for (int second = 0; second < 130; ++second) {
    cluster.world.run_for(1s);
    ASSERT_EQ(std::ranges::count_if(cluster.stored, has_a_fourth), 0) << second;
  }
  for (const PieceId& id : cluster.stored) EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST(ThirdCopies, StayWhileTwoDisksHaveRoom) {
  SmallDisks cluster("abc", 1);
  for (const char* name : {"n1", "n2"}) cluster.stores.at(name)->limit_to(UINT64_MAX);
  cluster.write(28, "n0");
  cluster.run_with_two_copies(10s);
  const std::vector<PieceId> first = cluster.stored;
  cluster.write(20, "n0");
  cluster.run_with_two_copies(70s);
  for (const PieceId& id : first) EXPECT_EQ(cluster.holders(id).size(), 3U);
}

TEST(ThirdCopies, AreAllThatGoesWhenAllHoldersMakeRoomAtOnce) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SmallDisks cluster(seed % 2 == 0 ? "abc" : "aabc", seed);
    cluster.write(28, "n0");
    cluster.run_with_two_copies(10s);
    for (const Member& member : cluster.view.members) cluster.write(15, member.name);
    cluster.run_with_two_copies(30s);
    // They can't all fit, and those with one copy so far take room too.
    EXPECT_LT(cluster.stored.size(), cluster.begun) << seed;
    for (const PieceId& id : cluster.stored) EXPECT_EQ(cluster.holders(id).size(), 2U) << seed;
  }
}

TEST(ThirdCopies, AreNotGivenUpOnTheWordOfADamagedOne) {
  SmallDisks cluster("abc", 1);
  cluster.write(30, "n0");
  cluster.run_with_two_copies(10s);
  const std::vector<PieceId> first = cluster.stored;
  for (const PieceId& id : first) cluster.damage("n2", id);
  cluster.write(10, "n0");
  const auto has_one = [&](const PieceId& id) { return cluster.holders(id).size() < 2; };
  for (int step = 0; step < 100; ++step) {
    cluster.world.run_for(50ms);
    ASSERT_TRUE(std::ranges::none_of(first, has_one));
  }
}

}  // namespace
}  // namespace adhex::store
