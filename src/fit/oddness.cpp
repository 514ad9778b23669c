#include "fit/oddness.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::fit {
namespace {

/// A normal distribution's deviation over its median absolute value.
constexpr double deviation_per_median = 1.4826;
/// Tissue may cause this many deviations of the neighbours' residuals, and never more than the time
/// that a front takes from a point to its neighbours.
constexpr double most_by_tissue = 8;
/// Repolarisation has no front. In place of that time, it may differ by this share for each mm.
constexpr double steepest_repolarisation = 0.05;
/// Below this share of the usual conductivity a point may lie on a scar that delays it alone, so
/// neighbours that agree say nothing against it.
constexpr double slow_below = 0.86;
/// ms. Keeps the points of data that have no noise.
constexpr double least_error = 0.1;

double median(std::span<double> values) {
  const auto upper = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, upper);
  return values.size() % 2 == 1 ? *upper : (*upper + *std::max_element(values.begin(), upper)) / 2;
}

/// It runs for every point, and a selection's branches can't be predicted. This sort has none.
double median_of_neighbours(std::array<double, neighbour_count> values) {
#pragma GCC unroll 8
  for (std::size_t round = 0; round < neighbour_count; ++round) {
#pragma GCC unroll 4
    for (std::size_t i = round % 2; i + 1 < neighbour_count; i += 2) {
      const double lower = std::min(values[i], values[i + 1]);
      values[i + 1] = std::max(values[i + 1], values[i]);
      values[i] = lower;
    }
  }
  static_assert(neighbour_count % 2 == 0);
  return (values[neighbour_count / 2] + values[neighbour_count / 2 - 1]) / 2;
}

double robust_deviation(const std::array<double, neighbour_count>& values) {
  constexpr double count = neighbour_count;
  double mean = 0;
  for (const double value : values) mean += value / count;
  double variance = 0;
  for (const double value : values) variance += (value - mean) * (value - mean) / count;
  return std::sqrt(variance);
}

/// A point among its neighbours, in ms.
struct Setting {
  double difference = 0;  ///< From their median residual.
  double deviation = 0;   ///< Of their residuals.
  double crossing = 0;    ///< The longest simulated time from it to one of them.
};

Setting setting_of(const model::Residual& point, std::span<const model::Residual> points,
                   const Neighbours& neighbours) {
  std::array<double, neighbour_count> around{};
  double crossing = 0;
#pragma GCC unroll 8
  for (std::size_t k = 0; k < neighbour_count; ++k) {
    const model::Residual& other = points[neighbours[k]];
    around[k] = other.value();
    crossing = std::max(crossing, std::abs(other.simulated - point.simulated));
  }
  const double scatter = robust_deviation(around);
  return {std::abs(point.value() - median_of_neighbours(around)), scatter, crossing};
}

}  // namespace

std::vector<double> oddness(std::span<const model::Residual> points,
                            std::span<const Neighbours> neighbours, bool whole,
                            bool of_repolarisation) {
  std::vector<Setting> settings;
  std::vector<double> differences;  // At a weight of 1: a weight is the inverse of a variance.
  std::vector<double> crossings;
  std::vector<double> conductivities;
  settings.reserve(points.size());
  for (auto* values : {&differences, &crossings, &conductivities}) values->reserve(points.size());
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Setting& setting = settings.emplace_back(setting_of(points[i], points, neighbours[i]));
    differences.push_back(setting.difference * std::sqrt(points[i].weight));
    crossings.push_back(of_repolarisation
                            ? steepest_repolarisation * reach_of(points[i], points, neighbours[i]) *
                                  points[i].simulated
                            : setting.crossing);
    conductivities.push_back(points[i].conductivity);
  }
  const double noise = deviation_per_median * median(differences);
  const double crossing = median(crossings);
  const double slow = slow_below * median(conductivities);
  std::vector<double> found;
  for (std::size_t i = 0; i < points.size(); ++i) {
    const double by_noise = most_by_noise * noise / std::sqrt(points[i].weight);
    const bool even = whole && !(points[i].conductivity > 0 && points[i].conductivity < slow);
    const double by_tissue =
        even ? std::min(crossing, most_by_tissue * settings[i].deviation) : crossing;
    found.push_back(settings[i].difference / std::max({by_noise, by_tissue, least_error}));
  }
  return found;
}

}  // namespace adhex::fit
