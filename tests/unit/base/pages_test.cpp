#include "base/pages.hpp"

#include "base/first_touch.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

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

TEST(Pages, OfAboutTheSameSizeKeepTheirTouchedMemory) {
  release_spare_memory();
  constexpr std::size_t size = 1 << 20;
  std::ranges::fill(Pages(size).span(), 7);
  EXPECT_THAT(Pages::for_overwrite(size + size / 3).span().first(size), testing::Each(7));
  EXPECT_THAT(Pages::for_overwrite(size - 1001).span(), testing::Each(7));
  EXPECT_THAT(Pages(size + 1001).span(), testing::Each(0));
}

TEST(Pages, ASmallOneCostsALargeSpareOnlyItsOwnSize) {
  release_spare_memory();
  constexpr std::size_t size = 1 << 20;
  std::ranges::fill(Pages(size).span(), 7);
  const Pages small(size / 8);
  Pages large = Pages::for_overwrite(size);
  EXPECT_EQ(std::ranges::count(large.span(), 7), size - small.size());
}

int resident_pages(std::span<double> part) {
  std::vector<unsigned char> flags(part.size_bytes() / getpagesize());
  EXPECT_EQ(mincore(part.data(), part.size_bytes(), flags.data()), 0);
  return static_cast<int>(std::ranges::count_if(flags, [](int flag) { return flag % 2 == 1; }));
}

TEST(Pages, AreTouchedWhereExpectedAndKeepTheirContents) {
  constexpr std::size_t part = 1 << 20;
  release_spare_memory();
  Pages pages(3 * part);
  pages.data()[5] = 7;
  pages.expect(1, part - 1);
  while (memory_is_expected()) touch_expected_memory();
  EXPECT_EQ(resident_pages(pages.span().first(part)), part * sizeof(double) / getpagesize());
  EXPECT_EQ(resident_pages(pages.span().last(part)), 0);
  EXPECT_EQ(pages.data()[5], 7);

  pages.expect(part, part);
  EXPECT_TRUE(memory_is_expected());
  pages = {};
  EXPECT_FALSE(memory_is_expected());
}

}  // namespace
}  // namespace adhex
