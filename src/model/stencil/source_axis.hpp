// One axis of a source's shares. Places are in cells from the grid's origin.
#pragma once

#include <array>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::model::stencil {

struct Span {
  double lo;
  double hi;
};

/// Gauss and Legendre's four places in [0, 1], each with its weight. They are exact to degree 7.
inline constexpr std::array<std::array<double, 2>, 4> gauss{
    {{0.06943184420297371, 0.17392742256872692},
     {0.33000947820757187, 0.32607257743127305},
     {0.6699905217924281, 0.32607257743127305},
     {0.9305681557970262, 0.17392742256872692}}};

/// Each wanted cell that the source can reach has a slot, which its periodic images share.
class SourceAxis {
 public:
  /// The source is cut off outside `span`.
  SourceAxis(const Grid& grid, int axis, int radius, Span span, const Box& among);

  std::size_t slots() const { return slots_; }
  /// The unwrapped cells, each with its slot.
  const std::vector<std::pair<int, int>>& cells() const { return cells_; }

  /// For each slot, its share of a point, or the integral of that over a span.
  Values point(double place) const;
  Values integral(Span span) const;

  /// The span, cut at each cell and at `cuts`, without the parts that reach no slot.
  std::vector<Span> pieces(Span span, std::vector<double> cuts) const;

 private:
  /// Negative if it has none.
  int slot_of(int cell) const;
  /// By node, for the part of an element between two fractions.
  Values shares_between(double from, double to) const;
  void add(int element, const Values& by_node, Values& by_slot) const;

  int count_;
  bool wraps_;
  int radius_;
  Span span_;
  Values whole_element_;
  std::vector<int> slot_of_;
  std::vector<std::pair<int, int>> cells_;
  int slots_ = 0;
};

}  // namespace adhex::model::stencil
