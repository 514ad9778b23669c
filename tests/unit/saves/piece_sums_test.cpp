#include "saves/piece_sums.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace adhex::saves {
namespace {

int length_for(std::size_t blocks, int depth) {
  Assignment assignment;
  assignment.placement.node_of_block.resize(blocks);
  return sum_length(assignment, depth);
}

TEST(PieceSums, AreShortenedOnlyWhereARecordWouldGrowLarge) {
  EXPECT_EQ(length_for(512, 300), 8);
  EXPECT_EQ(length_for(4000, 128), 4);
  EXPECT_GT(length_for(limits::blocks, 32), 0);
  for (const int depth : {1, 100, 10'000}) {
    EXPECT_LE(length_for(limits::blocks, depth) * limits::blocks * depth, 3 * limits::mebibyte);
  }
}

TEST(PieceSums, LeaveRoomForSixItemsOfEachBeatOfAFit) {
  Assignment assignment{.job = {.kind = JobKind::fit}};
  assignment.job.problem.beats.resize(limits::beats);
  assignment.placement.node_of_block.resize(4096);
  EXPECT_LE(sum_length(assignment, 1) * limits::beats * 6 * 4096, 3 * limits::mebibyte);
}

TEST(PieceSums, AnOlderReportTakesNoneAway) {
  const ItemId item{1, 1, 5, "samples"};
  PieceSums sums;
  sums.hear({{{5, "samples"}, {{2, 0, 1}, {"ef", "ab", "cd"}}}});
  sums.hear({{{5, "samples"}, {{1}, {"cd"}}}});
  sums.forget_up_to(4);
  EXPECT_EQ(sums.of(item).joined.view(), "abcdef");
  EXPECT_EQ(sums.of(item).of(2), "ef");
}

}  // namespace
}  // namespace adhex::saves
