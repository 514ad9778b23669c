#include <gtest/gtest.h>

#include <cmath>

#include "base/hash.hpp"
#include "model/cell_model.hpp"
#include "model/numbers/inline_math.hpp"

namespace adhex::model {
namespace {

/// Uses every operation, with each input on each side.
auto everything(const auto& x, const auto& y) {
  const auto smooth = exp(x) * log(y) / tanh(x + y) - sqrt(y) * pow(x, y) + pow(2.0, x) / y;
  const auto kinked = where(x < y, fma(x, y, -x), 1 / y) + clamp(x - y, -0.3, 0.3) * pow(y, 1.5);
  const auto inlined = inline_exp(x) * inline_log(y) + inline_exp_near_zero(0.1 * (x - y));
  return rush_larsen(smooth, kinked, x, 0.1) + inlined;
}

TEST(Dual, DerivativesAgreeWithCentralDifferencesAndValuesKeepTheirBits) {
  constexpr double h = 1e-6;
  for (std::uint64_t i = 0; i < 200; ++i) {
    const double x = 1.1 + seeded_uniform(1, i);
    const double y = 1.1 + seeded_uniform(2, i);
    const auto z = everything(input<0>(x), input<5>(y));
    EXPECT_EQ(z.value, everything(x, y));
    EXPECT_NEAR((derivative<0, double>(z)), (everything(x + h, y) - everything(x - h, y)) / (2 * h),
                1e-6);
    EXPECT_NEAR((derivative<5, double>(z)), (everything(x, y + h) - everything(x, y - h)) / (2 * h),
                1e-6);
    static_assert(sizeof(z) == 3 * sizeof(double), "only the two inputs take room");
  }
}

TEST(Dual, ABranchThatIsNotTakenLeavesNoTrace) {
  const auto x = input<0>(0.0);
  const auto y = where(x < 1.0, 2 * x, log(x) / x);
  EXPECT_EQ(y.value, 0);
  EXPECT_EQ((derivative<0, double>(y)), 2);
}

TEST(Math, LanesHaveTheBitsOfDoubles) {
  for (std::uint64_t i = 0; i < 2000; ++i) {
    const double x = 1.1 + seeded_uniform(1, i);
    const double y = 1.1 + seeded_uniform(2, i);
    EXPECT_EQ(everything(widen<Lanes>(x), widen<Lanes>(y))[lane_count - 1], everything(x, y));
  }
}

TEST(Math, AgreesWithTheCLibrary) {
  for (std::uint64_t i = 0; i < 2000; ++i) {
    const double x = 30 * seeded_uniform(3, i);
    EXPECT_DOUBLE_EQ(exp(x), std::exp(x));
    EXPECT_DOUBLE_EQ(tanh(x), std::tanh(x));
    EXPECT_DOUBLE_EQ(log(x * x), std::log(x * x));
    EXPECT_DOUBLE_EQ(pow(x * x, x), std::pow(x * x, x));
  }
}

double ulps_from(double found, long double exact) {
  return static_cast<double>(std::abs(found - exact) / std::ldexp(1.0L, std::ilogb(exact) - 52));
}

TEST(InlineMath, KeepsItsErrorBounds) {
  for (std::uint64_t i = 0; i < 100000; ++i) {
    const double x = (i % 2 == 0 ? 708 : 1) * seeded_uniform(4, i);
    const double y = std::exp(x);
    ASSERT_LT(ulps_from(inline_exp(x), std::exp(static_cast<long double>(x))), 2) << x;
    ASSERT_LT(ulps_from(inline_log(y), std::log(static_cast<long double>(y))), 3) << y;
  }
}

TEST(InlineMath, SaturatesOrGivesNanBeyondItsRange) {
  constexpr double infinity = std::numeric_limits<double>::infinity();
  constexpr double nan = std::numeric_limits<double>::quiet_NaN();
  EXPECT_DOUBLE_EQ(inline_exp(-infinity), std::exp(-708));
  EXPECT_DOUBLE_EQ(inline_exp(infinity), std::exp(709));
  EXPECT_TRUE(std::isnan(inline_exp(nan)));
  EXPECT_TRUE(std::isnan(inline_exp(widen<Lanes>(nan))[0]));
  for (const double x : {0.0, -1.0, 1e-310, infinity, nan}) {
    EXPECT_TRUE(std::isnan(inline_log(x))) << x;
  }
}

TEST(InlineMath, ExpNearZeroIsAsAccurateAndIgnoresTheOtherLanes) {
  for (std::uint64_t i = 0; i < 100000; ++i) {
    const double x = (i % 2 == 0 ? 2 : 0.07) * seeded_uniform(5, i);
    const double alone = inline_exp_near_zero(x);
    ASSERT_LT(ulps_from(alone, std::exp(static_cast<long double>(x))), 2) << x;
    const Lanes mixed = inline_exp_near_zero(Lanes{x, -5});
    ASSERT_EQ(mixed[0], alone) << x;
    ASSERT_EQ(mixed[1], inline_exp(-5.0));
  }
}

}  // namespace
}  // namespace adhex::model
