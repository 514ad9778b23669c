#include "worker/save_room.hpp"

#include <gmock/gmock.h>

#include "sweep/requests.hpp"

namespace adhex::worker {
namespace {

using ::testing::ElementsAre;

std::vector<sweep::Save::Piece> save_of(std::size_t bytes) {
  return {{.bytes = Bytes::adopt(std::vector<char>(bytes))}};
}

TEST(SaveRoom, BlocksTakeTurnsAndASaveCountsAsLargestUntilItIsPacked) {
  SaveRoom room({.saves = {.largest = 100, .beside_one = 50}});
  std::vector<int> packed;
  for (int block = 0; block < 4; ++block) room.ask(block, [&, block] { packed.push_back(block); });
  EXPECT_THAT(packed, ElementsAre(0));
  room.hold(0, save_of(30));
  EXPECT_THAT(packed, ElementsAre(0, 1));
  room.hold(1, save_of(30));
  EXPECT_THAT(packed, ElementsAre(0, 1));
  room.hold(0, save_of(0));
  EXPECT_THAT(packed, ElementsAre(0, 1, 2));
  room.hold(2, save_of(500));
  room.hold(1, save_of(0));
  EXPECT_THAT(packed, ElementsAre(0, 1, 2));
  room.hold(2, save_of(0));
  EXPECT_THAT(packed, ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace adhex::worker
