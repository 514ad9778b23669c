#include "worker/stage_totals.hpp"

#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "sim/sim_host.hpp"

namespace adhex::worker {
namespace {

sweep::PackedTotals shares_of(std::size_t count, double value) {
  sweep::PackedTotals totals;
  for (std::size_t i = 0; i < count; ++i) totals.shares.push_back(ExactSum(value));
  return totals;
}

TEST(StageTotals, AreExactAndOnlySmallOnesAreAddedOnTheEventThread) {
  for (const std::size_t count : {10, 100'000}) {
    sim::World world(1);
    int settled = 0;
    StageTotals totals(world.add("n0", 4), 1, [&] { ++settled; });
    for (const double value : {1e30, 0.25, -1e30}) totals.add(shares_of(count, value));
    totals.round_shares();
    EXPECT_EQ(totals.is_settled(), count == 10);
    world.run_for(std::chrono::minutes(1));
    EXPECT_EQ(settled, count == 10 ? 0 : 1);
    EXPECT_TRUE(totals.sum().share_totals.to_vector<double>() == std::vector(count, 0.25));
  }
}

TEST(StageTotals, ReachTheDriverHoweverManySamplesThereAre) {
  constexpr std::size_t count = (1 << 21) + 1;
  sim::World world(1);
  StageTotals totals(world.add("n0", 4), 1, [] {});
  totals.add(shares_of(count, 0));
  totals.round_shares();
  world.run_for(std::chrono::minutes(1));
  EXPECT_GE(decode<sweep::PackedTotals>(encode(totals.sum())).bytes_of_sums(),
            count * sizeof(double));
}

}  // namespace
}  // namespace adhex::worker
