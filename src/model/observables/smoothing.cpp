#include "model/observables/smoothing.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace adhex::model {

// Each side of the triangle follows from running sums of the values and of their moments. They
// start anew for each width of results, and have 11 bits to spare, so that their differences lose
// nothing.
void smooth_row(std::span<double> row, double width) {
  const std::ptrdiff_t size = std::ssize(row);
  const auto reach =
      static_cast<std::ptrdiff_t>(std::min(std::ceil(width) - 1, static_cast<double>(size)));
  if (reach <= 0) return;
  const std::vector<double> given(row.begin(), row.end());
  std::vector<long double> sums;
  std::vector<long double> moments;
  for (std::ptrdiff_t first = 0; first < size; first += reach) {
    const std::ptrdiff_t origin = std::max<std::ptrdiff_t>(first - reach, 0);
    const std::ptrdiff_t count = std::min(first + 2 * reach, size) - origin;
    sums.assign(1, 0);
    moments.assign(1, 0);
    for (std::ptrdiff_t i = 0; i < count; ++i) {
      sums.push_back(sums.back() + given[origin + i]);
      moments.push_back(moments.back() + static_cast<long double>(i) * given[origin + i]);
    }
    for (std::ptrdiff_t i = first - origin; i < std::min(first + reach, size) - origin; ++i) {
      const std::ptrdiff_t low = std::max<std::ptrdiff_t>(i - reach, 0);
      const std::ptrdiff_t high = std::min(i + reach + 1, count);
      const auto moment = [&](std::ptrdiff_t from, std::ptrdiff_t to) {
        return moments[to] - moments[from] - static_cast<long double>(i) * (sums[to] - sums[from]);
      };
      row[origin + i] =
          static_cast<double>(sums[high] - sums[low] - (moment(i, high) - moment(low, i)) / width);
    }
  }
}

}  // namespace adhex::model
