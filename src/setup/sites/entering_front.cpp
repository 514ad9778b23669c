#include "setup/sites/entering_front.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>

#include "fit/fibre.hpp"
#include "formats/parallel.hpp"
#include "setup/cutters/distances.hpp"

namespace adhex::setup {
namespace {

/// The earliest points say most of where the front came from, and least of the tissue.
constexpr double used_share = 0.35;
constexpr std::size_t fewest_points = 20;
constexpr std::size_t most_points = 1500;
/// The best tip inside must leave more than the best of all: this share of the squared residuals,
/// and so many times their mean.
constexpr double least_excess = 0.1;
constexpr double least_significance = 16;
/// A cone of open shape is only nearly an ellipse, and a tip outside makes up for that. So that
/// must lie so many radii off, or leave only this share of the squares.
constexpr double least_radii_if_open = 2;
constexpr double decisive_share = 0.25;
/// A coarse grid slows a front most across the fibres, as if the conductivities' ratio were raised
/// to such a power.
constexpr std::array ratio_powers{1.0, 1.1};

/// A cone's times are a sum of these: 1, the distance r from the tip, and where its shape is open
/// r cos 2a and r sin 2a, where a is the angle from the fibre.
constexpr int terms = 4;
constexpr int round_terms = 2;
using TermsAndTime = std::array<double, terms + 1>;

using fit::dot;

struct Cone {
  Point tip{};
  double time = 0;
  double slowness = 0;
  double squares = INFINITY;  ///< Of the residuals.
};

/// The front from a sphere starts round, and becomes an ellipse only far from it. It has passed a
/// place once the planes that touched the sphere all have.
class SphereFront {
 public:
  SphereFront(double radius, double ratio) : radius_(radius) {
    for (std::size_t i = 0; i < planes_.size(); ++i) {
      const double angle = std::numbers::pi / 2 * static_cast<double>(i) / (planes_.size() - 1.0);
      const double along = std::cos(angle);
      const double across = std::sin(angle);
      planes_[i] = {along, across, 1 / std::sqrt(along * along / ratio + across * across)};
    }
  }

  /// How far it has run across the fibres when it gets to a place so far from the centre.
  double way_to(double along, double across) const {
    double way = 0;
    for (const Plane& plane : planes_) {
      const double beyond = plane.along * std::abs(along) + plane.across * across - radius_;
      way = std::max(way, beyond * plane.slowness);
    }
    return way;
  }

 private:
  struct Plane {
    double along = 0;  ///< The parts of its normal.
    double across = 0;
    double slowness = 0;  ///< Over that across the fibres.
  };
  double radius_;
  std::array<Plane, 32> planes_;
};

class Cones {
 public:
  /// `axes` are the two along which a tip may move. With a `radius`, it is a sphere's centre.
  Cones(std::span<const TimedPoint> points, std::array<int, 2> axes, const FrontShape& shape,
        double radius = 0)
      : points_(points), axes_(axes), shape_(shape) {
    if (radius > 0) sphere_.emplace(radius, shape.ratio);
  }

  /// On ever finer lattices.
  Cone best(const Point& lo, const Point& hi) const {
    constexpr int lattices = 6;
    constexpr int half_side = 6;
    constexpr Box places{{-half_side, -half_side, 0}, {half_side + 1, half_side + 1, 1}};
    constexpr int points_for_a_thread = 32;
    const int threads = std::clamp(static_cast<int>(points_.size()) / points_for_a_thread, 1,
                                   formats::threads_for(0));
    Cone found;
    Point step{};
    for (int axis = 0; axis < 3; ++axis) {
      found.tip[axis] = (lo[axis] + hi[axis]) / 2;
      step[axis] = (hi[axis] - lo[axis]) / (2 * half_side);
    }
    for (int lattice = 0; lattice < lattices; ++lattice) {
      const Point middle = found.tip;
      std::vector<Cone> cones(places.size());
      parallel_for(cones.size(), threads, [&](std::size_t number) {
        const Index at = places.cell(number);
        Point tip = middle;
        for (int i = 0; i < 2; ++i) {
          const int axis = axes_[i];
          tip[axis] = std::clamp(tip[axis] + at[i] * step[axis], lo[axis], hi[axis]);
        }
        cones[number] = fitted(tip);
      });
      for (const Cone& cone : cones) {
        if (cone.slowness > 0 && cone.squares < found.squares) found = cone;
      }
      for (double& part : step) part /= 3;
    }
    return found;
  }

 private:
  /// The terms, and then the time.
  TermsAndTime row_of(const TimedPoint& point, const Point& tip) const {
    Point way{};
    for (int axis = 0; axis < 3; ++axis) way[axis] = point.position[axis] - tip[axis];
    const Point& fibre = shape_.fibre;
    const double along = dot(way, fibre);
    const double across = way[axes_[1]] * fibre[axes_[0]] - way[axes_[0]] * fibre[axes_[1]];
    const double r = std::sqrt(std::max(dot(way, way) + (shape_.ratio - 1) * along * along, 0.0));
    const double x = r > 0 ? along / r : 0;
    const double y = r > 0 ? across / r : 0;
    const double run =
        sphere_ ? sphere_->way_to(along, std::sqrt(std::max(dot(way, way) - along * along, 0.0)))
                : r;
    return {1, run, run * (x * x - y * y), 2 * run * x * y, point.time - points_.front().time};
  }

  /// Elimination on the rows' products leaves the residuals' squares in the last corner.
  Cone fitted(const Point& tip) const {
    const int used_terms = round_terms + static_cast<int>(shape_.open);
    std::array<TermsAndTime, terms + 1> products{};
    for (const TimedPoint& point : points_) {
      const TermsAndTime row = row_of(point, tip);
      for (int i = 0; i <= terms; ++i) {
        for (int j = 0; j <= terms; ++j) products[i][j] += point.weight * row[i] * row[j];
      }
    }
    for (int pivot = 0; pivot < used_terms; ++pivot) {
      if (!(products[pivot][pivot] > 1e-9 * static_cast<double>(points_.size()))) return {};
      for (int i = 0; i <= terms; ++i) {
        const double factor = i == pivot ? 0 : products[i][pivot] / products[pivot][pivot];
        for (int j = 0; j <= terms; ++j) products[i][j] -= factor * products[pivot][j];
      }
    }
    return {tip, points_.front().time + products[0][terms] / products[0][0],
            products[1][terms] / products[1][1], products[terms][terms]};
  }

  std::span<const TimedPoint> points_;
  std::array<int, 2> axes_;
  FrontShape shape_;
  std::optional<SphereFront> sphere_;
};

void keep_earliest(std::vector<TimedPoint>& points) {
  points.resize(std::min(points.size(), static_cast<std::size_t>(most_points / used_share)));
  std::ranges::stable_sort(points, {}, &TimedPoint::time);
  const auto share = static_cast<std::size_t>(used_share * static_cast<double>(points.size()));
  points.resize(std::max(share, fewest_points));
}

double distance_to_window(const Point& tip, const model::Smooth& smooth) {
  Point nearest{};
  for (int axis = 0; axis < 3; ++axis)
    nearest[axis] = std::clamp(tip[axis], smooth.lo[axis], smooth.hi[axis]);
  return distance(tip, nearest);
}

/// The round cone that has the times along the walls beyond which `tip` lies. A source's front is
/// round, and an ellipse's times along a wall are those of a round one from elsewhere.
Cone along_walls(const model::Stimulus& source, const Point& tip, std::vector<TimedPoint> points,
                 std::array<int, 2> axes, double farthest) {
  const model::Smooth& smooth = source.smooth.value();
  std::erase_if(points, [&](const TimedPoint& point) {
    return std::ranges::none_of(axes, [&](int axis) {
      const double wall = std::clamp(tip[axis], smooth.lo[axis], smooth.hi[axis]);
      return wall != tip[axis] && std::abs(point.position[axis] - wall) <= source.radius;
    });
  });
  if (points.size() < fewest_points) return {};
  points.resize(std::min(points.size(), most_points));
  Point lo = tip;
  Point hi = tip;
  for (const int axis : axes) {
    if (!std::isfinite(smooth.lo[axis])) continue;
    const bool below = tip[axis] < smooth.lo[axis];
    const bool above = tip[axis] > smooth.hi[axis];
    lo[axis] = above ? std::min(smooth.hi[axis] + source.radius, tip[axis])
                     : smooth.lo[axis] - (below ? farthest : 0);
    hi[axis] = below ? std::max(smooth.lo[axis] - source.radius, tip[axis])
                     : smooth.hi[axis] + (above ? farthest : 0);
  }
  return Cones(points, axes, {}).best(lo, hi);
}

}  // namespace

std::optional<EnteringFront> entering_front(const model::Stimulus& source,
                                            std::vector<TimedPoint> points, const FrontShape& shape,
                                            double farthest) {
  const model::Smooth& smooth = source.smooth.value();
  std::vector<int> open;
  for (int axis = 0; axis < 3; ++axis) {
    if (std::isfinite(smooth.lo[axis])) open.push_back(axis);
  }
  if (open.empty() || points.size() < fewest_points) return std::nullopt;
  const std::vector<TimedPoint> all = points;
  keep_earliest(points);
  const std::array axes{open.front(), open.size() > 1 ? open[1] : (open.front() + 1) % 3};
  const auto best = [&](const FrontShape& of, double beyond, double radius = 0) {
    Point lo = source.center;
    Point hi = source.center;
    for (const int axis : open) {
      lo[axis] = smooth.lo[axis] - beyond;
      hi[axis] = smooth.hi[axis] + beyond;
    }
    return Cones(points, axes, of, radius).best(lo, hi);
  };
  // A sphere's front seems to start from a little way off.
  double inside = best(shape, source.radius / 2).squares;
  for (FrontShape on_grid = shape; const double power : ratio_powers) {
    on_grid.ratio = std::pow(shape.ratio, power);
    inside = std::min(inside, best(on_grid, 0, source.radius).squares);
  }
  const Cone anywhere = best(shape, farthest);
  const double share =
      std::max(least_excess, least_significance / static_cast<double>(points.size() - terms));
  if (!(inside > anywhere.squares * (1 + share))) return std::nullopt;
  const bool is_open = shape.open != FrontShape::Open::nothing;
  if (is_open && anywhere.squares > decisive_share * inside &&
      distance_to_window(anywhere.tip, smooth) < least_radii_if_open * source.radius)
    return std::nullopt;
  Cone round = anywhere;
  if (is_open || shape.ratio != 1) round = along_walls(source, anywhere.tip, all, axes, farthest);
  if (!std::isfinite(round.squares)) round = best({}, farthest);
  const double way = distance_to_window(round.tip, smooth);
  if (!(way > source.radius / 2 && std::isfinite(round.squares))) return std::nullopt;
  return EnteringFront{round.tip, round.slowness, round.time + round.slowness * way};
}

}  // namespace adhex::setup
