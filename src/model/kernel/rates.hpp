// Each cell's dt over its mass, and 0 at empty lanes. Only cells at the tissue's surface differ, so
// each distinct line is stored once, and a pass over the block reads 4 bytes a line instead of 64.
#pragma once

#include <array>
#include <vector>

#include "model/guarded.hpp"
#include "model/kernel/rows.hpp"

namespace adhex::model {

/// A thin axis makes each cell two corners of one element. The kernel counts one of them, and this
/// factor in the rate makes up for the others, exactly.
double thin_factor(const Grid& grid);

class Rates {
 public:
  Rates(const Rows& rows, double dt);

  double operator[](std::size_t offset) const {
    return distinct()[places_[offset / line_width] + offset % line_width];
  }

  const double* distinct() const { return distinct_.front().lanes.data(); }
  std::size_t distinct_count() const { return distinct_.size() * line_width; }
  /// For each line of a field, where its rates start in distinct().
  const std::uint32_t* places() const { return places_.data(); }

  Guarded guarded() const;

 private:
  struct alignas(line_width * sizeof(double)) Line {
    std::array<double, line_width> lanes;
  };

  std::vector<Line> distinct_;
  std::vector<std::uint32_t> places_;
  Parity parity_ = 0;
};

}  // namespace adhex::model
