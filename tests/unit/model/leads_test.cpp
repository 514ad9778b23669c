#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "base/hash.hpp"
#include "model/lead_field.hpp"
#include "model/observables/recorder.hpp"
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

TEST(Recorder, GathersByTheTransposeOfWhatItRecords) {
  constexpr std::size_t columns = 57;
  Values waves(3 * columns);
  Values pulls(waves.size());
  for (std::size_t i = 0; i < waves.size(); ++i) {
    waves[i] = 1 + seeded_uniform(3, i);
    pulls[i] = 1 + seeded_uniform(4, i);
  }
  for (int order = 1; order <= Filter::highest_order; ++order) {
    for (const auto& [low, high] : {std::pair(40.0, 0.0), {0, 30}, {150, 0.5}, {900, 5}}) {
      for (const bool is_causal : {false, true}) {
        const Recorder recorder{-3.3, {low, high, order, is_causal}};
        Values recorded = waves;
        recorder.record(recorded, columns, 2);
        Values gathered = pulls;
        recorder.gather(gathered, columns, 2);
        EXPECT_NEAR(std::inner_product(recorded.begin(), recorded.end(), pulls.begin(), 0.0),
                    std::inner_product(gathered.begin(), gathered.end(), waves.begin(), 0.0), 1e-10)
            << order << ' ' << low << ' ' << high << ' ' << is_causal;
      }
    }
  }
}

}  // namespace
}  // namespace adhex::model
