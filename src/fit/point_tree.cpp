#include "fit/point_tree.hpp"

#include <nanoflann.hpp>

#include <algorithm>

namespace adhex::fit {
namespace {

// NOLINTBEGIN(readability-identifier-naming): nanoflann asks for these names.

struct Cloud {
  std::span<const Point> points;
  std::size_t kdtree_get_point_count() const { return points.size(); }
  double kdtree_get_pt(std::size_t i, std::size_t axis) const { return points[i][axis]; }
  static bool kdtree_get_bbox(auto& /*box*/) { return false; }
};

/// nanoflann's own result breaks a tie by the shape of its tree, which a release may change.
struct Nearest {
  using DistanceType = double;

  bool addPoint(double squared, std::uint32_t index) const {
    const PointTree::Found point{squared, index};
    if (index == except || point >= found.back()) return true;
    found.back() = point;
    std::rotate(std::upper_bound(found.begin(), found.end() - 1, point), found.end() - 1,
                found.end());
    return true;
  }
  double worstDist() const { return found.back().first * (1 + 1e-9) + 1e-300; }
  static bool full() { return true; }
  void sort() {}

  std::span<PointTree::Found> found;
  std::uint32_t except;
};

// NOLINTEND(readability-identifier-naming)

}  // namespace

struct PointTree::Search {
  explicit Search(std::span<const Point> points) : cloud{points}, tree(3, cloud) {}
  Cloud cloud;
  nanoflann::KDTreeSingleIndexAdaptor<nanoflann::L2_Simple_Adaptor<double, Cloud>, Cloud, 3> tree;
};

PointTree::PointTree(std::span<const Point> points) : search_(std::make_shared<Search>(points)) {}

std::size_t PointTree::size() const { return search_->cloud.points.size(); }

void PointTree::find_nearest(const Point& place, std::span<Found> found,
                             std::uint32_t except) const {
  std::ranges::fill(found, Found{1e300, 0});
  Nearest nearest{found, except};
  search_->tree.findNeighbors(nearest, place.data(), {});
}

}  // namespace adhex::fit
