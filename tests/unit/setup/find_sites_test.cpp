#include "setup/sites/find_sites.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "setup/cutters/distances.hpp"

namespace adhex::setup {
namespace {

/// A square of 30 mm, with fronts of 0.5 mm/ms from these places and times.
std::vector<TimedPoint> recording(const std::vector<TimedPoint>& sites, double apart,
                                  double noise) {
  std::vector<TimedPoint> points;
  const int side = static_cast<int>(30 / apart) + 1;
  Box{{}, {side, side, 1}}.for_each([&](Index at) {
    TimedPoint point{{at[0] * apart, at[1] * apart, 0}, INFINITY};
    for (const TimedPoint& site : sites)
      point.time = std::min(point.time, site.time + 2 * distance(site.position, point.position));
    point.time += noise * seeded_uniform(1, points.size());
    points.push_back(point);
  });
  return points;
}

void expect_found(const std::vector<TimedPoint>& points, const std::vector<TimedPoint>& sites,
                  double within) {
  const std::vector<Earliest> found = find_earliest(points);
  ASSERT_EQ(std::ranges::count(found, true, &Earliest::distinct), std::ssize(sites));
  for (std::size_t i = 0; i < sites.size(); ++i)
    EXPECT_LE(distance(found[i].at.position, sites[i].position), within) << i;
}

const std::vector<TimedPoint> three{{{4.2, 5.1, 0}, 0}, {{26, 27.3, 0}, 3}, {{24.6, 3, 0}, 11}};

TEST(FindSites, FindsEachInDenseNoisyAndSparseRecordings) {
  expect_found(recording(three, 0.25, 0), three, 0.3);
  expect_found(recording(three, 0.25, 1.5), three, 1);
  expect_found(recording(three, 2, 0.5), three, 2);
}

TEST(FindSites, WronglyEarlyPointsAreNone) {
  std::vector<TimedPoint> points = recording(three, 1, 0.2);
  for (const std::size_t wrong : {480, 481, 750}) points[wrong].time -= 60;
  expect_found(points, three, 1);
}

TEST(FindSites, NorIsAClusterOfElectrodesThatLiesApart) {
  std::vector<TimedPoint> points = recording({three[0]}, 1, 0.2);
  std::erase_if(points, [](const TimedPoint& at) { return std::abs(at.position[0] - 15) < 5; });
  expect_found(points, {three[0]}, 1);
}

TEST(FindSites, OfAFewPointsItIsTheFirst) {
  expect_found({{{1, 0, 0}, 5}, {{2, 0, 0}, 4}, {{3, 0, 0}, 6}}, {{{2, 0, 0}, 4}}, 0);
}

}  // namespace
}  // namespace adhex::setup
