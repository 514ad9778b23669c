#include "sweep/state_hashes.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"

namespace adhex::sweep {
namespace {

TEST(StateHashes, MoreThanAListMayHoldAreSavedAndReadBack) {
  constexpr int rounds = (1 << 21) + 10;
  StateHashes noted;
  for (int round = 1; round <= rounds; ++round) noted.note(2 * round, 7ULL * round);
  noted.note(5, 1);
  noted.note(4, 2);
  const StateHashes read(decode<StateHashes::Packed>(encode(noted.pack())));
  EXPECT_EQ(read.find(2 * rounds), 7ULL * rounds);
  EXPECT_EQ(read.find(4), 2U);
  EXPECT_EQ(read.find(5), 1U);
  EXPECT_EQ(read.find(6), 21U);
  EXPECT_FALSE(read.find(7));
  EXPECT_FALSE(read.find(2 * rounds + 1));
}

TEST(StateHashes, RoundsWithoutTheirHashesAreRefused) {
  EXPECT_THROW(StateHashes({Bytes::adopt(std::vector{1, 2}), {}}), Failure);
}

}  // namespace
}  // namespace adhex::sweep
