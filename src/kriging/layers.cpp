#include "kriging/layers.hpp"

#include <algorithm>
#include <cmath>

#include "base/numerics.hpp"
#include "fit/fibre.hpp"

namespace adhex::kriging {
namespace {

/// Of the front's time for a node's depth. Its interval holds layers that differ by a factor
/// of 2.5.
constexpr double lag_share = 0.35;
/// mm. A point lies on a surface if the tissue ends within this.
constexpr double skin = 1;
constexpr int steps_in_skin = 2;
/// The length of the summed directions in which it ends, which is 6.1 at a flat surface.
constexpr double least_outward = 3;
/// A node's depth is the least under so many of its nearest points.
constexpr int points_above = 4;
/// A point without a wall of its own looks for one among so many.
constexpr int points_beside = 12;
/// The cosine above which two surfaces face the same way.
constexpr double alike = 0.5;
/// The first so many points or nodes stand for all.
constexpr int tried = 256;
/// With fewer of the points on one side of their wall, those are the rim of a map of its volume.
constexpr double least_one_sided = 0.25;

/// The wall under a recorded point.
struct Wall {
  Point outward{};
  Point top{};           ///< On the surface above the point.
  double thickness = 0;  ///< mm. It is 0 unless the point is on a surface and the other has none.
};

Point moved(Point place, double length, const Point& direction) {
  for (int axis = 0; axis < 3; ++axis) place[axis] += length * direction[axis];
  return place;
}

/// A unit vector, or zeros within the wall.
Point outward_at(const Lattice& lattice, const Point& place) {
  const double reach = std::max(skin, lattice.spacing());
  Point sum{};
  Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&](Index step) {
    const Point way{1.0 * step[0], 1.0 * step[1], 1.0 * step[2]};
    if (step != Index{} && !lattice.has_tissue_at(moved(place, reach, way)))
      sum = moved(sum, 1, fit::normalised(way));
  });
  return fit::dot(sum, sum) > least_outward * least_outward ? fit::normalised(sum) : Point{};
}

/// Whether another point is on the far side of the wall. An error in its position can put a point
/// of the near surface into the wall's near half.
bool is_across(const Wall& wall, const Point& other, const Point& its_outward) {
  const double facing = fit::dot(its_outward, wall.outward);
  const double depth = fit::dot(moved(wall.top, -1, other), wall.outward);
  return facing < -alike || (facing < alike && depth > wall.thickness / 2);
}

Wall wall_under(const Lattice& lattice, const Cloud& points, int point) {
  Wall wall{outward_at(lattice, points[point]), points[point]};
  if (wall.outward == Point{}) return wall;
  for (int step = 1; step <= steps_in_skin; ++step) {
    const Point above = moved(points[point], step * skin / steps_in_skin, wall.outward);
    if (!lattice.has_tissue_at(above)) break;
    wall.top = above;
  }
  // A periodic wall may never end.
  for (int step = 0; step < lattice.size(); ++step) {
    const double next = wall.thickness + lattice.spacing();
    if (!lattice.has_tissue_at(moved(wall.top, -next, wall.outward))) break;
    wall.thickness = next;
  }
  const int beyond = points.nearest(moved(wall.top, -wall.thickness, wall.outward), 1)[0];
  if (is_across(wall, points[beyond], outward_at(lattice, points[beyond]))) wall.thickness = 0;
  return wall;
}

/// A point that is placed too deep finds no surface, or the wrong one. It has the wall of the
/// nearest point in whose near half it lies.
const Wall& wall_at(const Cloud& points, const std::vector<Wall>& walls, int point) {
  if (walls[point].thickness > 0) return walls[point];
  for (const int near : points.nearest(points[point], std::min(points_beside, points.size()))) {
    const Wall& wall = walls[near];
    if (wall.thickness > 0 && !is_across(wall, points[point], walls[point].outward)) return wall;
  }
  return walls[point];
}

bool has_one_sided_walls(const Lattice& lattice, const Cloud& points) {
  if (lattice.is_sheet()) return false;
  const int count = std::min(points.size(), tried);
  int one_sided = 0;
  for (int point = 0; point < count; ++point)
    one_sided += wall_under(lattice, points, point).thickness > 0 ? 1 : 0;
  return one_sided >= least_one_sided * count;
}

double usual_slowness(const Lattice& lattice) {
  std::vector<double> found;
  for (int node = 0; node < lattice.size(); node += lattice.size() / tried + 1)
    found.push_back(lattice.slowness(node));
  std::ranges::nth_element(found, found.begin() + std::ssize(found) / 2);
  return found[found.size() / 2];
}

void for_each_number(int count, const ForEach& for_each, const auto& work) {
  constexpr int batch = 1024;
  for_each((count + batch - 1) / batch, [&](std::size_t turn) {
    const FlushSubnormals flush;
    const int first = static_cast<int>(turn) * batch;
    for (int i = first; i < std::min(first + batch, count); ++i) work(i);
  });
}

}  // namespace

std::vector<double> lags_of_layers(const Lattice& lattice, const Cloud& points,
                                   const ForEach& for_each) {
  std::vector<double> lags(lattice.size());
  if (!has_one_sided_walls(lattice, points)) return lags;
  std::vector<Wall> own(points.size());
  for_each_number(points.size(), for_each,
                  [&](int point) { own[point] = wall_under(lattice, points, point); });
  std::vector<Wall> walls(points.size());
  for_each_number(points.size(), for_each,
                  [&](int point) { walls[point] = wall_at(points, own, point); });
  const double lag_of_mm = lag_share * usual_slowness(lattice);
  for_each_number(lattice.size(), for_each, [&](int node) {
    const Point place = lattice.position(node);
    double least = INFINITY;
    for (const int point : points.nearest(place, std::min(points_above, points.size()))) {
      const double depth = fit::dot(moved(walls[point].top, -1, place), walls[point].outward);
      least = std::min(least, std::clamp(depth, 0.0, walls[point].thickness));
    }
    lags[node] = lag_of_mm * least;
  });
  return lags;
}

}  // namespace adhex::kriging
