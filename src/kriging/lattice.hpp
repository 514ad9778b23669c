// The cells at which a map is kriged: one for each box of the grid that has tissue. Whatever is
// known at these nodes is interpolated to other places.
#pragma once

#include <algorithm>
#include <vector>

#include "grid/grid.hpp"

namespace adhex::kriging {

struct Node {
  Index cell{};
  double time = 0;  ///< Simulated. NaN if no front came.
  /// The tissue that the fit found there, and its first guess.
  struct Tissue {
    double along = 1;  ///< These two go as the speeds' squares.
    double across = 1;
    Point fibre{};
  } fitted, guess;
};

class Lattice {
 public:
  /// The nodes that a place reads, with weights that add up to 1. It is empty far from the tissue.
  struct Reading {
    int count = 0;
    std::array<int, 8> nodes{};
    std::array<double, 8> weights{};

    double of(const auto& values) const {
      double sum = 0;
      for (int i = 0; i < count; ++i) sum += weights[i] * values[nodes[i]];
      return sum;
    }
  };

  class CellReader;

  static Box boxes_of(const Grid& grid, const Index& stride);
  static Box cells_of(const Index& box, const Index& stride);
  /// The box that has `cell`. The cells whose indices `stride` divides lie in the boxes' middles.
  static Index box_of(const Index& cell, const Index& stride);
  /// Whether `cell` is nearer than `other` to the middle of their box. Of equals it is the first.
  static bool is_better_node(const Index& cell, const Index& other, const Index& stride);

  /// The nodes come in their boxes' C order. Those that no front reached get a time, as if the
  /// front had gone on at its usual speed.
  Lattice(const Grid& grid, const Index& stride, std::vector<Node> nodes);

  int size() const { return static_cast<int>(nodes_.size()); }
  const Node& operator[](int node) const { return nodes_[node]; }
  Point position(int node) const { return grid_.position(nodes_[node].cell); }
  /// The least distance between two boxes' middles, in mm.
  double spacing() const;
  Reading reading_at(const Point& place) const;
  double time_at(const Reading& reading) const;

  /// The mm through the tissue from each node to the nearest of these places. Beyond `most` it is
  /// infinite.
  std::vector<double> distances_from(const std::vector<Point>& places, double most) const;

  /// All nodes, in sorted groups of at most `most` that lie close together.
  std::vector<std::vector<int>> tiles(int most) const;

  /// The unit vector in which the front moves, or zeros.
  Point normal(int node) const;
  /// The front's ms for each mm.
  double slowness(int node) const;

  bool is_sheet() const { return std::ranges::min(grid_.shape) == 1; }
  /// Whether the box that has this place has tissue.
  bool has_tissue_at(const Point& place) const;

  /// Turns relative changes of the slowness into the delays that they cause, in place. A node
  /// inherits the delay of its earlier neighbours, and adds that of the way from them. This is
  /// exact to first order. Each node has `count` values in a row.
  void carry(double* changes, int count) const;

 private:
  /// Along one axis: the last box whose middle is not past a place, and the way to the next.
  struct Between {
    int low;
    double part;
  };
  Between between(int axis, double place) const;
  /// In the order of element_corners.
  std::array<int, 8> nodes_from(const Index& low) const;
  static void weigh(const std::array<int, 8>& nodes, const Point& part, Reading& reading);

  /// -1 if there is none.
  int node_in(const Index& box) const;
  int neighbour(int node, int axis, int side) const {
    return neighbours_[node][2 * axis + (side + 1) / 2];
  }
  /// The neighbour on this axis from which the front comes, or -1.
  int upwind(int node, int axis) const;
  double gap(int node, int other) const;
  Point slope_at(int node) const;
  void extend_front();

  Grid grid_;
  Index stride_;
  Box boxes_;
  std::vector<Node> nodes_;
  std::vector<int> numbers_;  ///< For each box.
  std::vector<std::array<int, 6>> neighbours_;
  std::vector<int> by_time_;
};

/// Lattice::reading_at() the cells of a box. It is quickest in C order.
class Lattice::CellReader {
 public:
  CellReader(const Lattice& lattice, const Box& box);
  /// It lasts until the next call.
  const Reading& at(const Index& cell);

 private:
  const Lattice& lattice_;
  Index first_;
  std::array<std::vector<Between>, 3> axes_;
  Index low_{-1, -1, -1};
  std::array<int, 8> nodes_{};  ///< Those from `low_`.
  Reading reading_;
};

}  // namespace adhex::kriging
