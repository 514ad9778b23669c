#include "fit/source_memory.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace adhex::fit {
namespace {

/// The weight of a number's unit beside the pairs, in its first estimate of the inverse curvature.
constexpr double unit_share = 0.1;

double along(const Values& factors, const Values& parts) {
  return std::inner_product(factors.begin(), factors.end(), parts.begin(), 0.0);
}

}  // namespace

bool holds(const SourceRange& range, double number, double slope) {
  return (number <= range.bounds[0] && slope >= 0) || (number >= range.bounds[1] && slope <= 0);
}

/// Of one number. All is zero while a bound holds it.
struct SourceMemory::Pairs {
  Values s;
  Values y;  ///< The last is the newest slope.
  double diagonal = 0;
};

SourceMemory::Pairs SourceMemory::pairs_of(std::size_t number, const SourceRange& range,
                                           const Memory& memory) const {
  Pairs pairs{Values(memory.weights.size()), Values(memory.evaluations.size())};
  const Iterate& newest = iterates_.at(memory.evaluations.back());
  if (holds(range, newest.numbers[number], newest.slopes[number])) return pairs;
  pairs.y.back() = newest.slopes[number];
  double s_size = unit_share * range.unit * range.unit;
  double y_size = unit_share / (range.unit * range.unit);
  for (std::size_t k = 0; k < pairs.s.size(); ++k) {
    const Iterate& earlier = iterates_.at(memory.evaluations[k]);
    const Iterate& later = iterates_.at(memory.evaluations[k + 1]);
    pairs.s[k] = later.numbers[number] - earlier.numbers[number];
    pairs.y[k] = later.slopes[number] - earlier.slopes[number];
    s_size += memory.weights[k] * pairs.s[k] * pairs.s[k];
    y_size += memory.weights[k] * pairs.y[k] * pairs.y[k];
  }
  pairs.diagonal = std::sqrt(s_size / y_size);
  return pairs;
}

void SourceMemory::record(int evaluation, int previous, Values numbers, Values slopes,
                          std::span<double> sums) {
  const Iterate& now = iterates_[evaluation] = {std::move(numbers), std::move(slopes)};
  const Iterate& before = iterates_.at(previous);
  for (std::size_t i = 0; i < now.numbers.size(); ++i) {
    const double s = now.numbers[i] - before.numbers[i];
    sums[Record::sg] += s * now.slopes[i];
    sums[Record::sy] += s * (now.slopes[i] - before.slopes[i]);
  }
}

void SourceMemory::keep_only(const std::vector<int>& evaluations) {
  std::erase_if(iterates_,
                [&](const auto& kept) { return std::ranges::count(evaluations, kept.first) == 0; });
}

void SourceMemory::add_products(SourceRanges ranges, const Memory& memory,
                                std::span<double> sums) const {
  for (std::size_t number = 0; number < ranges.size(); ++number) {
    const Pairs pairs = pairs_of(number, ranges[number], memory);
    auto sum = sums.begin();
    const auto add_row = [&](double left, std::size_t i) {
      for (std::size_t j = i; j < pairs.y.size(); ++j) *sum++ += left * pairs.y[j];
    };
    for (std::size_t i = 0; i < pairs.s.size(); ++i) add_row(pairs.s[i], i);
    for (std::size_t i = 0; i < pairs.y.size(); ++i) add_row(pairs.y[i] * pairs.diagonal, i);
  }
}

void SourceMemory::add_step_products(SourceRanges ranges, const Memory& memory, const Values& by_y,
                                     std::span<double> sums) const {
  for (std::size_t number = 0; number < ranges.size(); ++number) {
    const Pairs pairs = pairs_of(number, ranges[number], memory);
    const double step = pairs.diagonal * along(by_y, pairs.y);
    for (std::size_t k = 0; k < pairs.y.size(); ++k) sums[k] += pairs.y[k] * step;
  }
}

Values SourceMemory::moved(SourceRanges ranges, const Memory& memory, const Direction& direction,
                           const Values& shift, double length) const {
  if (ranges.empty()) return {};
  Values moved = numbers(memory.evaluations.back());
  for (std::size_t number = 0; number < ranges.size(); ++number) {
    const SourceRange& range = ranges[number];
    const Pairs pairs = pairs_of(number, range, memory);
    const double move = along(direction.by_s, pairs.s) +
                        pairs.diagonal * along(direction.by_y, pairs.y) +
                        (shift.empty() ? 0 : shift[number]);
    moved[number] =
        std::clamp(moved[number] + length * std::clamp(move, -range.longest, range.longest),
                   range.bounds[0], range.bounds[1]);
  }
  return moved;
}

}  // namespace adhex::fit
