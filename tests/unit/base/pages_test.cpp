#include "base/pages.hpp"

#include <gmock/gmock.h>

#include <algorithm>

namespace adhex {
namespace {

TEST(Pages, AreCutFromTheReserveUntilItIsUsedUp) {
  release_spare_memory();
  Pages touched(1 << 20);
  std::ranges::fill(touched.span(), 7);
  const double* start = touched.data();
  Pages::give_to_reserve(std::move(touched));

  Pages first(1001);
  Pages second = Pages::for_overwrite(1 << 19);
  EXPECT_EQ(first.data(), start);
  EXPECT_THAT(first.span(), testing::Each(0));
  EXPECT_GE(second.data(), first.data() + first.size());
  EXPECT_THAT(second.span(), testing::Each(7));

  Pages third = Pages::for_overwrite(1 << 19);
  EXPECT_THAT(third.span(), testing::Each(0));
  first = {};
  release_spare_memory();
  EXPECT_THAT(second.span(), testing::Each(7));
}

}  // namespace
}  // namespace adhex
