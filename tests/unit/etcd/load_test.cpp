// Keepers under many reads, and under many bytes.
#include <gtest/gtest.h>

#include "etcd/space.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t mebibyte = 1 << 20;

TEST(Load, ACommitDoesNotWaitForLoads) {
  RealCluster cluster(1);
  cluster.put(0, "large", std::string(mebibyte, 'x'));
  const auto overtakes = [](Keeper& keeper, auto done) {
    const auto left = std::make_shared<int>(40);
    for (int load = 0; load < *left; ++load) keeper.load("large", [left](auto) { --*left; });
    keeper.commit({{}, {{"small"}}}, [=](Committed committed) {
      done(committed.status == Committed::Status::done && *left > 10);
    });
  };
  EXPECT_TRUE(eventually([&] { return cluster.ask<bool>(0, overtakes); }));
}

TEST(Load, OldRevisionsGoOnceTheyAreManyBytes) {
  RealCluster cluster(1);
  const std::int64_t first = cluster.put(0, "a", "1") & 0xffffffff;
  const auto address = os::Address::parse(cluster.config.nodes[0].address);
  Gateway gateway(address, make_tls(cluster.config.etcd_authority, address));
  EXPECT_TRUE(eventually([&] {
    cluster.put(0, "a", std::string(2 * mebibyte, 'x'));
    std::this_thread::sleep_for(50ms);
    try {
      gateway.call(RangeRequest{.from = "a", .revision = first}, 30s);
    } catch (const Failure& failure) {
      return std::string_view(failure.what()).find("compacted") != std::string_view::npos;
    }
    return false;
  }));
}

TEST(Load, ARevisionOutlastsAReadOfAllRecords) {
  History history;
  const History::Clock::time_point start{1h};
  EXPECT_EQ(history.note(1, 1000 * mebibyte, start), 0);
  EXPECT_EQ(history.note(2, 1400 * mebibyte, start + 1min), 0);
  EXPECT_EQ(history.note(3, 1500 * mebibyte, start + 2min), 1);
  EXPECT_EQ(history.note(4, 3000 * mebibyte, start + 2min + 1s), 0);
  EXPECT_EQ(history.note(5, 1000 * mebibyte, start + 3min), 3);
}

TEST(Load, OldRevisionsOfSmallRecordsStayWithinTheDatabasesReserve) {
  constexpr std::int64_t records = mebibyte / 2;
  constexpr std::int64_t each_second = 50'000;
  History history;
  std::int64_t dropped = 0;
  for (std::int64_t second = 1; second < 3600; ++second) {
    const std::int64_t in_use = records + (second - dropped) * each_second;
    ASSERT_LT(in_use, records + 4 * mebibyte) << second;
    const History::Clock::time_point now{std::chrono::seconds(second)};
    dropped = std::max(dropped, history.note(second, in_use, now));
  }
}

}  // namespace
}  // namespace adhex::etcd::test
