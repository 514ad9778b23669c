#include "model/band/arrivals.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.hpp"

namespace adhex::model {
namespace {

constexpr std::size_t bins = Arrivals::bins;

/// Where each sum lies. The first three are rows of bins. Only `all_weights` has the points that no
/// front reached.
constexpr std::size_t cells = 0;
constexpr std::size_t weights = bins;
constexpr std::size_t residuals = 2 * bins;
constexpr std::size_t all_weights = 3 * bins;
constexpr std::size_t squared_weights = all_weights + 1;
constexpr std::size_t squared_residuals = all_weights + 2;

}  // namespace

Arrivals::Arrivals(const Problem& problem, std::span<const double> times)
    : grid_(problem.grid.box()), end_(problem.dt * problem.steps), sums_(sum_count) {
  std::array<double, bins> counts{};
  for (const double time : times) {
    if (!std::isnan(time)) ++counts[bin_of(time)];
  }
  for (std::size_t bin = 0; bin < bins; ++bin) sums_[cells + bin].add(counts[bin]);
}

std::size_t Arrivals::bin_of(double time) const {
  return static_cast<std::size_t>(std::clamp(time / end_ * bins, 0.0, bins - 1.0));
}

void Arrivals::add_point(double time, double weight, double residual,
                         std::optional<Index> element) {
  sums_[all_weights].add(weight);
  if (time > end_ * (1 - 1e-12)) return;  // An electrode's shares need not add up to exactly 1.
  sums_[weights + bin_of(time)].add(weight);
  sums_[residuals + bin_of(time)].add(weight * residual);
  sums_[squared_residuals].add(weight * residual * residual);
  if (element) {
    element_weights_[grid_.index(*element)] += weight;
  } else {
    sums_[squared_weights].add(weight * weight);
  }
}

std::vector<ExactSum> Arrivals::sums() const {
  std::vector<ExactSum> all = sums_;
  for (const auto& [element, weight] : element_weights_) all[squared_weights].add(weight * weight);
  return all;
}

Passage passage_of(const Problem& problem, std::span<const ExactSum> sums, double shift) {
  ADHEX_CHECK(sums.size() == Arrivals::sum_count);
  const double total = sums[all_weights].value();
  if (!(total > 0)) return {};
  const double width = problem.dt * problem.steps / bins;
  std::size_t first = 0;
  while (first < bins && sums[cells + first].value() == 0) ++first;

  Passage passage;
  double beyond = 0;  // The share of the weight in later bins.
  double pull = 0;
  for (std::size_t bin = bins; bin-- > first;) {
    const double weight = sums[weights + bin].value() / total;
    const double residual = sums[residuals + bin].value() / total + shift * weight;
    // A front that waits passes no cell, and is then at its most sensitive.
    const double count = std::max(sums[cells + bin].value(), 1.0);
    const double delay = (beyond + weight / 2) * width / count;
    passage.delays += count * delay;
    passage.squared_delays += count * delay * delay;
    passage.largest_delay = std::max(passage.largest_delay, delay);
    passage.pull += std::abs(pull + residual / 2) * width;
    if (beyond == 0 && weight > 0) passage.latest = static_cast<double>(bin + 1) * width;
    beyond += weight;
    pull += residual;
  }
  // Weights so far from 1 that their squares are lost count as a single point's.
  const double squares = sums[squared_weights].value() / total / total;
  passage.squared_weights = std::isnormal(squares) ? squares : 1;
  const double variance =
      sums[squared_residuals].value() / total + shift * (2 * pull - shift * beyond);
  passage.residual = std::sqrt(std::max(variance, 0.0));
  return passage;
}

}  // namespace adhex::model
