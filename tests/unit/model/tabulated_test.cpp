#include "model/numbers/tabulated.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/hash.hpp"

namespace adhex::model {
namespace {

/// Smooth functions, one with a jump between two pieces, and one with a kink inside a piece.
struct Mixed {
  static constexpr Pieces pieces{.lo = -16, .hi = 16, .width = 0.5};
  static constexpr double jump = -4;
  static constexpr double kink = 7.3;

  static auto at(const auto& x) {
    return std::tuple{exp(x / 5), 1 / (1 + exp(x / 6)), where(x < jump, x + 20, exp(x / 9)),
                      where(x < kink, 30 - x, 30 - kink), -exp(-x * x / 300)};
  }
};

/// No polynomial fits it anywhere.
struct Steep {
  static constexpr Pieces pieces{.lo = -16, .hi = 16, .width = 0.5};
  static auto at(const auto& x) { return std::tuple{exp(x / 5), exp(10 * x)}; }
};

void expect_close_at(double x) {
  const auto found = tabulated<Mixed>(input<3>(x));
  const auto exact = Mixed::at(input<3>(x));
  const auto plain = tabulated<Mixed>(x);
  unroll<5>([&](auto i) {
    const double size = std::abs(std::get<i>(exact).value);
    EXPECT_NEAR(std::get<i>(plain), std::get<i>(exact).value, 4e-15 * size) << x;
    EXPECT_EQ(std::get<i>(found).value, std::get<i>(plain)) << x;
    EXPECT_NEAR((derivative<3, double>(std::get<i>(found))),
                (derivative<3, double>(std::get<i>(exact))), 3e-13 * size)
        << x;
  });
}

TEST(Tabulated, AgreesWithItsFunctionsInsideAndBeyondItsRange) {
  for (std::uint64_t i = 0; i < 20000; ++i) expect_close_at(20 * seeded_uniform(1, i));
  for (const double x : {-16.0, 16.0, 0.0, Mixed::jump, Mixed::kink}) {
    expect_close_at(std::nextafter(x, -100));
    expect_close_at(x);
    expect_close_at(std::nextafter(x, 100));
  }
}

/// How many of 100 points from `lo` to `hi` have other bits than the function itself gives.
template <class Functions>
int interpolated_points(double lo, double hi) {
  int count = 0;
  for (int i = 0; i < 100; ++i) {
    const double x = lo + (hi - lo) * i / 100;
    count += std::get<0>(tabulated<Functions>(x)) == std::get<0>(Functions::at(x)) ? 0 : 1;
  }
  return count;
}

TEST(Tabulated, InterpolatesOnlyWherePolynomialsFit) {
  for (double lo = -18; lo < 18; lo += 0.5) {
    const bool fits = lo >= -16 && lo < 16 && lo != 7;
    EXPECT_EQ(interpolated_points<Mixed>(lo, lo + 0.5) > 0, fits) << lo;
  }
  EXPECT_EQ(interpolated_points<Steep>(-16, 16), 0);
}

TEST(Tabulated, ALaneIgnoresTheOthersAndANanStaysOne) {
  constexpr double nan = std::numeric_limits<double>::quiet_NaN();
  for (const double other : {-3.2, Mixed::kink, 1e300, -1e300, nan}) {
    for (std::uint64_t i = 0; i < 100; ++i) {
      const double x = 20 * seeded_uniform(2, i);
      const auto together = tabulated<Mixed>(Lanes{other, x});
      const auto alone = tabulated<Mixed>(x);
      unroll<5>([&](auto n) { EXPECT_EQ(std::get<n>(together)[1], std::get<n>(alone)) << x; });
    }
  }
  EXPECT_TRUE(std::isnan(std::get<1>(tabulated<Mixed>(nan))));
}

}  // namespace
}  // namespace adhex::model
