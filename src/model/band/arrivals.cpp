#include "model/band/arrivals.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"

namespace adhex::model {
namespace {

constexpr std::size_t bins = Arrivals::bins;

/// Where each sum lies. The first four are rows of bins. Only `all_weights` has the points that no
/// front reached.
constexpr std::size_t counts = 0;
constexpr std::size_t twins = bins;
constexpr std::size_t weights = 2 * bins;
constexpr std::size_t residuals = 3 * bins;
constexpr std::size_t all_weights = 4 * bins;
constexpr std::size_t squared_weights = all_weights + 1;
constexpr std::size_t squared_residuals = all_weights + 2;

/// Whether the two cells beside this one have its time. They lie in its tile, and so in its block.
/// One would not do, since a mirror's plane may lie between two cells.
bool is_level(const Cells& cells, std::span<const double> times, Index cell, double time,
              int axis) {
  bool level = false;
  for (const int flip : {1, 2}) {
    Index other = cell;
    other[axis] ^= flip;
    if (!cells.owned().contains(other) || !cells.simulated(other)) continue;
    if (times[cells.owned_index(other)] != time) return false;
    level = true;
  }
  return level;
}

/// At most. A cell that is level along every axis lies deep in a stimulus, and delays no front.
double twins_of(const Cells& cells, std::span<const double> times, Index cell, double time) {
  double count = 1;
  for (int axis = 0; axis < 3; ++axis) {
    if (is_level(cells, times, cell, time, axis)) count *= cells.grid().shape[axis];
  }
  return count < static_cast<double>(cells.grid().box().size()) ? count : 1;
}

}  // namespace

Arrivals::Arrivals(const Problem& problem, const Cells& cells, std::span<const double> times)
    : grid_(problem.grid.box()), end_(problem.dt * problem.steps), sums_(sum_count) {
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    if (std::isnan(times[i])) return;
    sums_[counts + bin_of(times[i])].add(1);
    sums_[twins + bin_of(times[i])].add(twins_of(cells, times, cell, times[i]));
  });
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
  if (element) {
    // The electrodes of one element pull as one point, whose residual is their mean.
    Lump& lump = elements_[grid_.index(*element)];
    lump.weight += weight;
    lump.pull += weight * residual;
    return;
  }
  sums_[squared_weights].add(weight * weight);
  sums_[squared_residuals].add(weight * residual * residual);
}

std::vector<ExactSum> Arrivals::sums() const {
  std::vector<ExactSum> all = sums_;
  for (const auto& [element, lump] : elements_) {
    all[squared_weights].add(lump.weight * lump.weight);
    if (lump.weight > 0) all[squared_residuals].add(lump.pull / lump.weight * lump.pull);
  }
  return all;
}

Passage passage_of(const Problem& problem, std::span<const ExactSum> sums, double shift) {
  ADHEX_CHECK(sums.size() == Arrivals::sum_count);
  const double total = sums[all_weights].value();
  if (!(total > 0)) return {};
  const double width = problem.dt * problem.steps / bins;
  std::size_t first = 0;
  while (first < bins && sums[counts + first].value() == 0) ++first;

  Passage passage;
  double beyond = 0;  // The share of the weight in later bins.
  double pull = 0;
  for (std::size_t bin = bins; bin-- > first;) {
    const double weight = sums[weights + bin].value() / total;
    const double residual = sums[residuals + bin].value() / total + shift * weight;
    // A front that waits passes no cell, and is then at its most sensitive.
    const double count = std::max(sums[counts + bin].value(), 1.0);
    const double delay = (beyond + weight / 2) * width / count;
    passage.delays += count * delay;
    const double pairs = std::clamp(sums[twins + bin].value(), count, count * count);
    passage.squared_delays += pairs * delay * delay;
    passage.twin_weights += (pairs - count) * (weight / count) * (weight / count);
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
