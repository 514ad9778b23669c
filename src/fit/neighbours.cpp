#include "fit/neighbours.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.hpp"
#include "fit/fibre.hpp"
#include "fit/point_tree.hpp"

namespace adhex::fit {
namespace {

/// Points that are cells of a grid, whose neighbours are found by looking round them.
class Lattice {
 public:
  Lattice(const std::vector<Point>& points, const Point& spacing) {
    Box box;
    for (const Point& point : points) {
      Index& cell = cells_.emplace_back();
      for (int axis = 0; axis < 3; ++axis) {
        cell[axis] = static_cast<int>(std::lrint((point[axis] - points[0][axis]) / spacing[axis]));
        box.lo[axis] = std::min(box.lo[axis], cell[axis]);
        box.hi[axis] = std::max(box.hi[axis], cell[axis] + 1);
      }
    }
    Index margin{};
    for (int axis = 0; axis < 3; ++axis) margin[axis] = box.extent(axis) > 1 ? reach : 0;
    frame_ = box.grown(margin);
    numbers_.assign(frame_.size(), none);
    for (std::uint32_t i = 0; i < cells_.size(); ++i) numbers_[frame_.index(cells_[i])] = i;
    find_steps(margin, spacing);
  }

  /// Nothing if too few are near.
  std::optional<Neighbours> neighbours_of(std::uint32_t point) const {
    const std::uint32_t* here = &numbers_[frame_.index(cells_[point])];
    Neighbours found{};
    std::size_t count = 0;
    for (const auto& step : steps_) {
      found[count] = here[step.second];
      if (found[count] != none && ++count == neighbour_count) return found;
    }
    return std::nullopt;
  }

 private:
  static constexpr int reach = 2;
  static constexpr std::uint32_t none = ~0U;

  /// To the cells that are nearer than any beyond the margin.
  void find_steps(const Index& margin, const Point& spacing) {
    double beyond = INFINITY;
    for (int axis = 0; axis < 3; ++axis) {
      if (margin[axis] > 0) beyond = std::min(beyond, (reach + 1) * spacing[axis]);
    }
    Box{{}, {1, 1, 1}}.grown(margin).for_each([&](Index step) {
      const Point way{step[0] * spacing[0], step[1] * spacing[1], step[2] * spacing[2]};
      if (step == Index{} || dot(way, way) >= beyond * beyond) return;
      steps_.emplace_back(dot(way, way),
                          static_cast<std::ptrdiff_t>(frame_.index(step) - frame_.index({})));
    });
    std::ranges::sort(steps_);
  }

  std::vector<Index> cells_;
  Box frame_;
  std::vector<std::uint32_t> numbers_;
  std::vector<std::pair<double, std::ptrdiff_t>> steps_;  ///< Squared lengths, and offsets.
};

}  // namespace

double reach_of(const model::Residual& point, std::span<const model::Residual> points,
                const Neighbours& neighbours) {
  double longest = 0;
  for (const std::uint32_t other : neighbours)
    longest = std::max(longest, squared_gap(points[other].position, point.position));
  return std::sqrt(longest);
}

double mean_residual(std::span<const model::Residual> points, const Neighbours& neighbours) {
  double sum = 0;
  double weight = 0;
  for (const std::uint32_t other : neighbours) {
    sum += points[other].weight * points[other].value();
    weight += points[other].weight;
  }
  return sum / weight;
}

std::vector<Neighbours> nearest_neighbours(const std::vector<Point>& points,
                                           const std::optional<Point>& spacing) {
  ADHEX_CHECK(points.size() > neighbour_count);
  std::optional<Lattice> lattice;
  if (spacing) lattice.emplace(points, *spacing);
  std::optional<PointTree> tree;
  std::vector<Neighbours> neighbours;
  neighbours.reserve(points.size());
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    if (const auto found = lattice ? lattice->neighbours_of(i) : std::nullopt) {
      neighbours.push_back(*found);
      continue;
    }
    if (!tree) tree.emplace(points);
    std::array<PointTree::Found, neighbour_count> found;
    tree->find_nearest(points[i], found, i);
    std::ranges::transform(found, neighbours.emplace_back().begin(), &PointTree::Found::second);
  }
  return neighbours;
}

}  // namespace adhex::fit
