#include "protocol/speed_curve.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace adhex {
namespace {

// A stored curve comes from the cluster, so no size is taken on trust.
double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at) {
  if (from.empty() || from.size() != to.size()) return NAN;
  const auto above = std::ranges::upper_bound(from, at) - from.begin();
  if (above == 0) return to.front();
  if (above == std::ssize(from)) return to.back() * at / from.back();
  const double share = (at - from[above - 1]) / (from[above] - from[above - 1]);
  return to[above - 1] + share * (to[above] - to[above - 1]);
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
  Blend(const SpeedTable& table, double ratio) {
    const std::vector<double>& ratios = table.ratios;
    if (ratios.empty() || ratios.size() != table.curves.size()) return;
    const std::size_t above = std::ranges::upper_bound(ratios, ratio) - ratios.begin();
    const std::size_t first = above == 0 ? 0 : above - 1;
    const std::size_t second = std::min(above, ratios.size() - 1);
    lower = &table.curves[first];
    upper = &table.curves[second];
    if (first != second) share = (ratio - ratios[first]) / (ratios[second] - ratios[first]);
  }

  double root(double speed) const {
    const double first = interpolate(lower->speeds, lower->roots, speed);
    return first + share * (interpolate(upper->speeds, upper->roots, speed) - first);
  }

  static inline const SpeedCurve none;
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
  const Blend blend(*this, ratio);
  const double first = blend.lower->speed(conductivity);
  if (blend.share == 0 || !(conductivity > 0)) return first;
  const double root = std::sqrt(conductivity);
  if (root <= blend.root(0)) return 0;
  return zero_between(first, blend.upper->speed(conductivity),
                      [&](double speed) { return blend.root(speed) - root; });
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
