#include <gtest/gtest.h>

#include <cmath>

#include "base/hash.hpp"
#include "model/lead_field.hpp"
#include "model/observables/smoothing.hpp"

namespace adhex::model {
namespace {

TEST(LeadField, IsTheInverseDistanceToItsLastBits) {
  for (int i = 0; i < 200'000; ++i) {
    const double square = std::exp(40 * seeded_uniform(1, i));
    const long double found = inverse_root_less<std::uint64_t>(square, 0);
    ASSERT_LT(std::abs(found * std::sqrt(static_cast<long double>(square)) - 1), 0x1p-52) << square;
  }
}

TEST(Smoothing, IsTheTrianglesSumAtAnyWidthInALongRow) {
  std::vector<double> given(3000);
  for (std::size_t i = 0; i < given.size(); ++i) given[i] = 1 + seeded_uniform(2, i) / 2;
  for (const double width : {0.3, 1.0, 1.001, 2.0, 7.5, 1500.0, 1e9}) {
    std::vector<double> row = given;
    smooth_row(row, width);
    for (int j = 0; j < std::ssize(row); ++j) {
      long double sum = 0;
      for (int i = 0; i < std::ssize(row); ++i)
        sum += std::max(1 - std::abs(i - j) / width, 0.0) * given[i];
      ASSERT_LT(std::abs(row[j] / sum - 1), 1e-15) << width << " at " << j;
    }
  }
}

}  // namespace
}  // namespace adhex::model
