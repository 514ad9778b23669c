#include "fit/screen.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "base/codec.hpp"
#include "base/hash.hpp"
#include "fit/neighbours.hpp"

namespace adhex::fit {
namespace {

using model::Residual;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Residuals = std::vector<Residual>;

constexpr int side = 20;

/// Electrodes 2 mm apart under a front of 0.25 mm/ms, with a deviation of 0.29 ms.
Residuals noisy_sheet(std::uint64_t seed = 0) {
  Residuals points;
  Box{{}, {side, side, 1}}.for_each([&](Index at) {
    const double time = 8.0 * at[0];
    const double recorded = time + seeded_uniform(seed, points.size()) / 2;
    points.push_back({points.size(), {2.0 * at[0], 2.0 * at[1], 0}, 1, recorded, time});
  });
  return points;
}

Findings screened(const Residuals& points, std::size_t most = 100, double shift = 0) {
  Screening screening(most);
  screening.screen(points, true);
  return screening.findings(shift);
}

TEST(Screening, ALoneLatePointStaysWhereTheTissueIsSlow) {
  constexpr std::uint64_t lone = 210;
  const auto set_aside = [&](double conductivity, double delay) {
    Residuals points = noisy_sheet();
    for (Residual& point : points) point.conductivity = 0.3;
    points[lone].conductivity = conductivity;
    points[lone].recorded += delay;
    return screened(points).set_aside;
  };
  EXPECT_THAT(set_aside(0.3, 6), ElementsAre(lone));
  EXPECT_THAT(set_aside(0.2, 6), IsEmpty());
  EXPECT_THAT(set_aside(0.2, 20), ElementsAre(lone));
}

TEST(Neighbours, AreTheNearestAndOfEqualsTheEarliest) {
  std::vector<Point> points;
  for (std::uint64_t i = 0; i < 300; ++i) {
    const auto whole = [&](int axis) { return std::round(4 * seeded_uniform(axis, i)); };
    points.push_back({whole(0), whole(1), whole(2)});
  }
  const std::vector<Neighbours> found = nearest_neighbours(points);
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    std::vector<std::pair<double, std::uint32_t>> others;
    for (std::uint32_t j = 0; j < points.size(); ++j) {
      const auto square = [&](int axis) { return std::pow(points[i][axis] - points[j][axis], 2); };
      if (j != i) others.emplace_back(square(0) + square(1) + square(2), j);
    }
    std::ranges::sort(others);
    for (std::size_t k = 0; k < neighbour_count; ++k) ASSERT_EQ(found[i][k], others[k].second);
  }
}

TEST(Neighbours, OnALatticeAreThoseOfAnyPoints) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    const Point spacing{0.25, seed % 2 == 0 ? 0.25 : 0.5, seed % 3 == 0 ? 1.0 : 0.25};
    const Box box{{3, 0, 5}, {14, seed % 4 == 0 ? 1 : 9, 17}};
    std::vector<Point> points;
    box.for_each([&](Index cell) {
      if (seeded_uniform(seed, box.index(cell)) > 1 - 0.06 * static_cast<double>(seed)) return;
      points.push_back({cell[0] * spacing[0], cell[1] * spacing[1], cell[2] * spacing[2]});
    });
    ASSERT_EQ(nearest_neighbours(points, spacing), nearest_neighbours(points)) << seed;
  }
}

TEST(Screening, KeepsNoiseAndMeasuresIt) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Findings found = screened(noisy_sheet(seed));
    EXPECT_THAT(found.set_aside, IsEmpty());
    EXPECT_EQ(found.points, side * side);
    EXPECT_NEAR(found.rms, 0.29, 0.03);
    EXPECT_NEAR(found.spread, 8 * std::sqrt((side * side - 1) / 12.0), 0.1);
    EXPECT_NEAR(found.correlation.value_or(1), 0, 0.1);
    EXPECT_NEAR(found.unevenness.value_or(0), 0.92, 0.04);  // That of uniform noise.
  }
}

TEST(Screening, SetsAsideWrongAnnotationsEvenSideBySide) {
  Residuals points = noisy_sheet();
  for (const int late : {0, 105, 106}) points[late].recorded += 20;
  points[333].recorded -= 4;
  const Findings found = screened(points);
  EXPECT_THAT(found.set_aside, ElementsAre(0, 105, 106, 333));
  EXPECT_NEAR(found.rms, 0.29, 0.03);
  EXPECT_THAT(screened(points, 3).set_aside, ElementsAre(0, 105, 106));
  EXPECT_EQ(screened(points, 3).suspects, 4U);
}

TEST(Screening, SetsAsideAWholeClump) {
  Residuals points = noisy_sheet();
  std::vector<std::uint64_t> clump;
  Box{{5, 5, 0}, {8, 8, 1}}.for_each([&](Index at) { clump.push_back(at[0] * side + at[1]); });
  for (const std::uint64_t late : clump) points[late].recorded += 30;
  EXPECT_EQ(screened(points).set_aside, clump);
}

TEST(Screening, KeepsTheDelayOfAScarAndSeesItsPattern) {
  Residuals points = noisy_sheet();
  for (Residual& point : points) {
    const double behind = point.position[0] - 16;
    const double aside = std::abs(point.position[1] - 20);
    if (behind > 0 && aside < 3) point.recorded += std::min(3 * behind, 12.0) * (1 - aside / 5);
  }
  const Findings found = screened(points);
  EXPECT_THAT(found.set_aside, IsEmpty());
  EXPECT_GT(found.correlation, 0.5);
  EXPECT_GT(found.unevenness, 1.25);
}

TEST(Screening, AllowsAPointOfLessWeightMoreNoise) {
  Residuals points = noisy_sheet();
  points[50].recorded += 6;
  points[150].recorded += 6;
  points[150].weight = 0.01;
  EXPECT_THAT(screened(points).set_aside, ElementsAre(50));
}

TEST(Screening, LeavesUnreachedPointsAndIgnoresHeldOutOnes) {
  Residuals points = noisy_sheet();
  points[7].simulated += 300;
  points[7].reached = false;
  for (std::size_t i = 0; i < points.size(); i += 5) points[i].held_out = true;
  Findings before = screened(points);
  EXPECT_THAT(before.set_aside, IsEmpty());
  points[200].recorded += 20;
  const Findings after = screened(points);
  EXPECT_EQ(after, before);
}

TEST(Screening, AShiftGivesTheFindingsOfShiftedResiduals) {
  Residuals points = noisy_sheet();
  const Findings shifted = screened(points, 100, 0.4);
  for (Residual& point : points) point.simulated += 0.4;
  EXPECT_NEAR(shifted.rms, screened(points).rms, 1e-12);
  EXPECT_NEAR(shifted.correlation.value_or(0), screened(points).correlation.value_or(1), 1e-12);
  EXPECT_GT(shifted.correlation, 0.5);
}

TEST(Screening, HandsOverOneResidualForAPixelOfManyCells) {
  const Residuals pixels = noisy_sheet();
  Residuals cells;
  for (int cell = 0; cell < 50; ++cell) cells.insert(cells.end(), pixels.begin(), pixels.end());
  Screening of_pixels;
  Screening of_cells;
  of_pixels.gather(pixels);
  of_cells.gather(cells);
  EXPECT_EQ(encode(of_cells).size(), encode(of_pixels).size());
}

TEST(Screening, JoinsAPixelsPartsWhateverTheOrderOfTheBlocks) {
  std::array<Screening, 3> blocks{Screening(9), Screening(9), Screening(9)};
  for (std::uint64_t part = 0; part < blocks.size(); ++part) {
    Residuals points = noisy_sheet(part);
    points[42].recorded += 20;
    blocks[part].gather(points);
  }
  const auto in_order = [&](std::array<int, 3> order) {
    Screening all;
    for (const int block : order) all.add(blocks[block]);
    all.screen_gathered(true);
    return all.findings(0);
  };
  EXPECT_EQ(in_order({0, 1, 2}), in_order({2, 0, 1}));
  EXPECT_THAT(in_order({0, 1, 2}).set_aside, ElementsAre(42));
  EXPECT_EQ(in_order({0, 1, 2}).points, side * side - 1);
}

}  // namespace
}  // namespace adhex::fit
