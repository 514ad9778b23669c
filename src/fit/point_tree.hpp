// Finds the points that are nearest to a place.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "grid/box.hpp"

namespace adhex::fit {

class PointTree {
 public:
  using Found = std::pair<double, std::uint32_t>;  ///< A squared distance, and a point's number.

  /// `points` must outlive it.
  explicit PointTree(std::span<const Point> points);

  std::size_t size() const;
  /// Fills `found`, nearest first. Of two that are equally near, the earlier is taken.
  void find_nearest(const Point& place, std::span<Found> found, std::uint32_t except = ~0U) const;

 private:
  struct Search;
  std::shared_ptr<const Search> search_;
};

}  // namespace adhex::fit
