#include "protocol/speed_curve.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace adhex {
namespace {

/// Moves `above` to the first of the rising `values` that is over `at`.
inline void find_above(const std::vector<double>& values, double at, std::size_t& above) {
  if (above > 0 && above < values.size() && values[above - 1] <= at && at < values[above]) return;
  above = std::ranges::upper_bound(values, at) - values.begin();
}

// A stored curve comes from the cluster, so no size is taken on trust.
inline double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at,
                          std::size_t& above) {
  if (from.empty() || from.size() != to.size()) return NAN;
  find_above(from, at, above);
  if (above == 0) return to.front();
  if (above == from.size()) return to.back() * at / from.back();
  const double share = (at - from[above - 1]) / (from[above] - from[above - 1]);
  return to[above - 1] + share * (to[above] - to[above - 1]);
}

double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at) {
  std::size_t above = 0;
  return interpolate(from, to, at, above);
}

/// Of a continuous `function` whose signs differ at `a` and `b`, by the Illinois method.
double zero_between(double a, double b, const auto& function) {
  double at_a = function(a);
  double at_b = function(b);
  for (int round = 0; round < 100 && at_b != 0 && at_a != at_b; ++round) {
    const double next = b - at_b * (b - a) / (at_b - at_a);
    if (!(std::abs(next - b) > 1e-14 * std::abs(b))) break;
    const double found = function(next);
    if ((found < 0) == (at_b < 0)) {
      at_a /= 2;
    } else {
      std::tie(a, at_a) = std::pair(b, at_b);
    }
    std::tie(b, at_b) = std::pair(next, found);
  }
  return b;
}

/// The two curves of a table about a ratio.
struct Blend {
  Blend(const SpeedTable& table, double ratio, std::size_t hint = 0) : above(hint) {
    const std::vector<double>& ratios = table.ratios;
    if (ratios.empty() || ratios.size() != table.curves.size()) return;
    find_above(ratios, ratio, above);
    const std::size_t first = above == 0 ? 0 : above - 1;
    const std::size_t second = std::min(above, ratios.size() - 1);
    lower = &table.curves[first];
    upper = &table.curves[second];
    if (first != second) share = (ratio - ratios[first]) / (ratios[second] - ratios[first]);
  }

  /// The last two are as for find_above().
  double root(double speed, std::size_t& in_lower, std::size_t& in_upper) const {
    const double first = interpolate(lower->speeds, lower->roots, speed, in_lower);
    return first + share * (interpolate(upper->speeds, upper->roots, speed, in_upper) - first);
  }
  double root(double speed) const {
    std::array<std::size_t, 2> places{1, 1};
    return root(speed, places[0], places[1]);
  }

  static inline const SpeedCurve none;
  std::size_t above;
  const SpeedCurve* lower = &none;
  const SpeedCurve* upper = &none;
  double share = 0;
};

}  // namespace

double SpeedCurve::speed(double conductivity) const {
  return conductivity > 0 ? interpolate(roots, speeds, std::sqrt(conductivity)) : conductivity;
}

double SpeedCurve::conductivity(double speed) const {
  if (!(speed > 0)) return speed;
  const double root = interpolate(speeds, roots, speed);
  return root * root;
}

double SpeedTable::speed(double conductivity, double ratio) const {
  return Reader(*this).speed(conductivity, ratio);
}

double SpeedTable::Reader::speed(double conductivity, double ratio) {
  if (!(conductivity > 0)) return conductivity;
  const Blend blend(table_, ratio, places_[0]);
  places_[0] = blend.above;
  const double root = std::sqrt(conductivity);
  const double first = interpolate(blend.lower->roots, blend.lower->speeds, root, places_[1]);
  if (blend.share == 0) return first;
  if (root <= blend.root(0)) return 0;
  return zero_between(
      first, interpolate(blend.upper->roots, blend.upper->speeds, root, places_[2]),
      [&](double speed) { return blend.root(speed, places_[3], places_[4]) - root; });
}

double SpeedTable::conductivity(double speed, double ratio) const {
  if (!(speed > 0)) return speed;
  const double root = Blend(*this, ratio).root(speed);
  return root * root;
}

SpeedCurve SpeedTable::at(double ratio) const {
  const Blend blend(*this, ratio);
  SpeedCurve curve;
  std::ranges::set_union(blend.lower->speeds, blend.upper->speeds,
                         std::back_inserter(curve.speeds));
  for (const double speed : curve.speeds) curve.roots.push_back(blend.root(speed));
  return curve;
}

std::array<double, 2> conductivities_for(const std::array<Conduction, 2>& given,
                                         const std::array<SpeedTable, 2>& tables) {
  const auto one = [&](int course, double ratio) {
    const auto [value, is_velocity] = given[course];
    return is_velocity ? tables[course].conductivity(value, ratio) : value;
  };
  const auto pair = [&](double ratio) { return std::array{one(0, ratio), one(1, 1 / ratio)}; };
  const auto excess = [&](double ratio) {
    const auto [along, across] = pair(ratio);
    return across / along - ratio;
  };
  if (!tables[0].feels_both() && !tables[1].feels_both()) return pair(1);
  // The tables are level beyond their ratios, so the sign changes somewhere.
  const bool rises = excess(1) > 0;
  const double factor = rises ? 4 : 0.25;
  double ratio = 1;
  while (std::isnormal(ratio * factor) && (excess(ratio * factor) > 0) == rises) ratio *= factor;
  return pair(zero_between(ratio, ratio * factor, excess));
}

}  // namespace adhex
