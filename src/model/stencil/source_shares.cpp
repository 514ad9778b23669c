#include "model/stencil/source_shares.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "model/stencil/source_axis.hpp"

namespace adhex::model::stencil {
namespace {

/// In cells. What is nearer to a cell lies on it.
constexpr double rounding = 1e-9;
constexpr Span nowhere{1, 0};

class Placement {
 public:
  Placement(const Grid& grid, int radius, const Box& among)
      : grid_(grid), radius_(radius), among_(among) {}

  std::vector<CellShare> box(const Point& lo, const Point& hi) {
    Values shares{1};
    for (int axis = 0; axis < 3; ++axis) {
      const Values line = edge(axis, {in_cells(lo[axis], axis), in_cells(hi[axis], axis)});
      shares = product(shares, line);
    }
    return listed(shares);
  }

  std::vector<CellShare> sphere(Point center, double radius) {
    double square = radius * radius;
    double cell_volume = 1;
    for (int axis = 0; axis < 3; ++axis) {
      center_[axis] = in_cells(center[axis], axis);
      if (grid_.thin(axis)) {
        const double apart = center_[axis] * grid_.spacing[axis];
        square -= apart * apart;
        center[axis] = grid_.origin[axis];
      } else {
        wide_.push_back(axis);
        cell_volume *= grid_.spacing[axis];
      }
    }
    if (square < 0) return {};
    const double r = std::sqrt(square);
    const std::array volumes{1.0, 2 * r, std::numbers::pi * square,
                             4 * std::numbers::pi / 3 * square * r};
    if (volumes[wide_.size()] <= cell_volume) return box(center, center);
    for (int axis = 0; axis < 3; ++axis) {
      const Span span =
          grid_.thin(axis) ? Span{0, 0} : cut_off(axis, chord(axis, square), center_[axis]);
      if (add_axis(axis, span).slots() == 0) return {};
    }
    return listed(ball(0, square));
  }

 private:
  double in_cells(double position, int axis) const {
    const double place = (position - grid_.origin[axis]) / grid_.spacing[axis];
    return std::abs(place - std::nearbyint(place)) < rounding ? std::nearbyint(place) : place;
  }

  /// To what can reach a cell. On a periodic axis that is the period around `middle`, if that lies
  /// in the grid, and otherwise the grid.
  Span cut_off(int axis, Span span, double middle) const {
    const double count = grid_.shape[axis];
    if (!(middle >= -0.5 && middle <= count)) middle = (count - 1) / 2;
    const Span room = grid_.wraps(axis) ? Span{middle - count / 2, middle + count / 2}
                                        : Span{-1.0 * radius_, count - 1 + radius_};
    return {std::max(span.lo, room.lo), std::min(span.hi, room.hi)};
  }

  const SourceAxis& add_axis(int axis, Span span) {
    return axes_.emplace_back(grid_, axis, radius_, span, among_);
  }

  /// A box's shares along one axis.
  Values edge(int axis, Span span) {
    const double last = grid_.shape[axis] - 1;
    if (span.lo <= 0 && span.hi >= last) return Values(add_axis(axis, {0, last}).slots(), 1.0);
    if (grid_.thin(axis) || span.hi < span.lo) return add_axis(axis, nowhere).integral(nowhere);
    if (span.hi - span.lo > 1 + rounding) {
      return add_axis(axis, cut_off(axis, span, last / 2)).integral(span);
    }
    const double middle = (span.lo + span.hi) / 2;
    const SourceAxis& line = add_axis(axis, cut_off(axis, {middle, middle}, middle));
    return line.slots() == 0 ? Values() : line.point(middle);
  }

  Span chord(int axis, double square) const {
    const double half = std::sqrt(std::max(square, 0.0)) / grid_.spacing[axis];
    return {center_[axis] - half, center_[axis] + half};
  }

  /// The shares of a ball in the wide axes from the `level`-th on, slice by slice.
  Values ball(std::size_t level, double square) const {  // NOLINT(misc-no-recursion): 3 deep.
    const int axis = wide_[level];
    const SourceAxis& line = axes_[axis];
    const auto [lo, hi] = chord(axis, square);
    if (level + 1 == wide_.size()) return line.integral({lo, hi});
    std::size_t slice_size = 1;
    for (int later = axis + 1; later < 3; ++later) slice_size *= axes_[later].slots();
    Values shares(line.slots() * slice_size);
    // A slice's size changes fastest near the ends.
    const double width = hi - lo;
    const Values cuts{lo + width / 16, lo + width / 4, hi - width / 4, hi - width / 16};
    for (const Span& piece : line.pieces({lo, hi}, cuts)) {
      for (const auto& [at, weight] : gauss) {
        const double place = piece.lo + at * (piece.hi - piece.lo);
        const double apart = (place - center_[axis]) * grid_.spacing[axis];
        add_product(weight * (piece.hi - piece.lo), line.point(place),
                    ball(level + 1, square - apart * apart), shares);
      }
    }
    return shares;
  }

  static void add_product(double factor, const Values& outer, const Values& inner, Values& sums) {
    for (std::size_t i = 0; i < outer.size(); ++i) {
      for (std::size_t j = 0; j < inner.size() && outer[i] != 0; ++j) {
        sums[i * inner.size() + j] += factor * outer[i] * inner[j];
      }
    }
  }

  static Values product(const Values& outer, const Values& inner) {
    Values values(outer.size() * inner.size());
    add_product(1, outer, inner, values);
    return values;
  }

  /// `shares` has a value for each of the axes' slots, in C order.
  std::vector<CellShare> listed(const Values& shares) const {
    std::vector<CellShare> list;
    if (shares.empty()) return list;
    list.reserve(axes_[0].cells().size() * axes_[1].cells().size() * axes_[2].cells().size());
    for (const auto& [x, i] : axes_[0].cells()) {
      for (const auto& [y, j] : axes_[1].cells()) {
        for (const auto& [z, k] : axes_[2].cells()) {
          const double share = shares[(i * axes_[1].slots() + j) * axes_[2].slots() + k];
          if (share != 0) list.push_back({{x, y, z}, share});
        }
      }
    }
    return list;
  }

  const Grid& grid_;
  int radius_;
  Box among_;
  std::vector<SourceAxis> axes_;
  std::vector<int> wide_;  ///< The axes that are not thin.
  Point center_{};         ///< In cells.
};

}  // namespace

std::vector<CellShare> source_shares(const Stimulus& stimulus, const Grid& grid, int radius,
                                     const Box& among) {
  Placement placement(grid, radius, among);
  return stimulus.shape == Stimulus::Shape::sphere
             ? placement.sphere(stimulus.center, stimulus.radius)
             : placement.box(stimulus.lo, stimulus.hi);
}

}  // namespace adhex::model::stencil
