#include "base/exact_sum.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace adhex {
namespace {

TEST(ExactSum, KeepsWhatCancellationLoses) {
  ExactSum sum;
  for (const double term : {1e300, 1.0, -1e300, 0x1p-60, -3.0}) sum.add(term);
  EXPECT_EQ(sum.value(), -2.0);
  sum.add(2.0);
  EXPECT_EQ(sum.value(), 0x1p-60);
}

TEST(ExactSum, RoundsToNearest) {
  ExactSum sum(1.0);
  sum.add(0x1p-53);
  EXPECT_EQ(sum.value(), 1.0);
  sum.add(0x1p-500);
  EXPECT_EQ(sum.value(), 1.0 + 0x1p-52);
}

TEST(ExactSum, ProductsAreExact) {
  ExactSum sum;
  sum.add_product(1 + 0x1p-40, 1 - 0x1p-40);
  sum.add(-1.0);
  EXPECT_EQ(sum.value(), -0x1p-80);
}

TEST(ExactSum, IgnoresOrderAndGrouping) {
  std::mt19937_64 random(1);
  std::vector<double> terms(5000);
  for (auto& term : terms) {
    term = std::ldexp(std::normal_distribution<>()(random), static_cast<int>(random() % 200) - 100);
  }
  ExactSum whole;
  for (const double term : terms) whole.add(term);
  std::ranges::shuffle(terms, random);
  std::array<ExactSum, 7> parts;
  for (const double term : terms) parts[random() % 7].add(term);
  ExactSum joined;
  for (const auto& part : parts) joined.add(part);
  EXPECT_EQ(joined.value(), whole.value());
}

TEST(ExactSum, IsNanAfterAnInfiniteTerm) {
  ExactSum sum(1.0);
  sum.add(ExactSum(INFINITY));
  EXPECT_TRUE(std::isnan(sum.value()));
}

}  // namespace
}  // namespace adhex
