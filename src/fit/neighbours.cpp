#include "fit/neighbours.hpp"

#include <nanoflann.hpp>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace adhex::fit {
namespace {

// NOLINTBEGIN(readability-identifier-naming): nanoflann asks for these names.

struct Cloud {
  const std::vector<Point>& points;
  std::size_t kdtree_get_point_count() const { return points.size(); }
  double kdtree_get_pt(std::size_t i, std::size_t axis) const { return points[i][axis]; }
  static bool kdtree_get_bbox(auto& /*box*/) { return false; }
};

/// nanoflann's own result breaks a tie by the shape of its tree, which a release may change.
class Nearest {
 public:
  using DistanceType = double;

  explicit Nearest(std::uint32_t self) : self_(self) { found_.fill({1e300, 0}); }

  bool addPoint(double squared, std::uint32_t index) {
    const Found point{squared, index};
    if (index == self_ || point >= found_.back()) return true;
    found_.back() = point;
    std::rotate(std::upper_bound(found_.begin(), found_.end() - 1, point), found_.end() - 1,
                found_.end());
    return true;
  }
  double worstDist() const { return found_.back().first * (1 + 1e-9) + 1e-300; }
  static bool full() { return true; }
  void sort() {}

  Neighbours indices() const {
    Neighbours indices{};
    std::ranges::transform(found_, indices.begin(), &Found::second);
    return indices;
  }

 private:
  using Found = std::pair<double, std::uint32_t>;
  std::uint32_t self_;
  std::array<Found, neighbour_count> found_;
};

// NOLINTEND(readability-identifier-naming)

}  // namespace

std::vector<Neighbours> nearest_neighbours(const std::vector<Point>& points) {
  ADHEX_CHECK(points.size() > neighbour_count);
  const Cloud cloud{points};
  using Metric = nanoflann::L2_Simple_Adaptor<double, Cloud>;
  const nanoflann::KDTreeSingleIndexAdaptor<Metric, Cloud, 3> tree(3, cloud);
  std::vector<Neighbours> neighbours;
  neighbours.reserve(points.size());
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    Nearest nearest(i);
    tree.findNeighbors(nearest, points[i].data(), {});
    neighbours.push_back(nearest.indices());
  }
  return neighbours;
}

}  // namespace adhex::fit
