#include "kriging/lattice.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <span>

#include "fit/neighbours.hpp"

namespace adhex::kriging {

Box Lattice::boxes_of(const Grid& grid, const Index& stride) {
  return {{}, box_of(grid.shape - Index{1, 1, 1}, stride) + Index{1, 1, 1}};
}

Box Lattice::cells_of(const Index& box, const Index& stride) {
  Index first;
  for (int axis = 0; axis < 3; ++axis) first[axis] = box[axis] * stride[axis] - stride[axis] / 2;
  return {first, first + stride};
}

Index Lattice::box_of(const Index& cell, const Index& stride) {
  Index box;
  for (int axis = 0; axis < 3; ++axis) box[axis] = (cell[axis] + stride[axis] / 2) / stride[axis];
  return box;
}

bool Lattice::is_better_node(const Index& cell, const Index& other, const Index& stride) {
  const Index box = box_of(cell, stride);
  const auto rank = [&](const Index& of) {
    std::int64_t square = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const std::int64_t off = of[axis] - box[axis] * stride[axis];
      square += off * off;
    }
    return std::pair(square, of);
  };
  return rank(cell) < rank(other);
}

Lattice::Lattice(const Grid& grid, const Index& stride, std::vector<Node> nodes)
    : grid_(grid),
      stride_(stride),
      boxes_(boxes_of(grid, stride)),
      nodes_(std::move(nodes)),
      numbers_(boxes_.size(), -1),
      by_time_(nodes_.size()) {
  for (int node = 0; node < size(); ++node)
    numbers_[boxes_.index(box_of(nodes_[node].cell, stride))] = node;
  neighbours_.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    const Index box = box_of(node.cell, stride);
    const auto at = [&](const Index& step) { return node_in(box + step); };
    neighbours_.push_back({at({-1, 0, 0}), at({1, 0, 0}), at({0, -1, 0}), at({0, 1, 0}),
                           at({0, 0, -1}), at({0, 0, 1})});
  }
  extend_front();
  std::vector<std::pair<double, int>> times;
  for (int node = 0; node < size(); ++node) times.emplace_back(nodes_[node].time, node);
  std::ranges::sort(times);
  std::ranges::transform(times, by_time_.begin(), &std::pair<double, int>::second);
}

int Lattice::node_in(const Index& box) const {
  return boxes_.contains(box) ? numbers_[boxes_.index(box)] : -1;
}

double Lattice::gap(int node, int other) const {
  return std::sqrt(fit::squared_gap(position(node), position(other)));
}

void Lattice::extend_front() {
  if (std::ranges::none_of(nodes_, [](const Node& node) { return std::isnan(node.time); })) return;
  using Arrival = std::pair<double, int>;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
  const auto for_each_neighbour = [&](int node, const auto& visit) {
    for (int way = 0; way < 6; ++way) {
      if (const int next = neighbour(node, way / 2, way % 2 * 2 - 1); next >= 0) visit(next);
    }
  };
  double last = -INFINITY;
  double lags = 0;
  double gaps = 0;
  for (int node = 0; node < size(); ++node) {
    last = std::fmax(last, nodes_[node].time);
    for_each_neighbour(node, [&](int next) {
      const double lag = std::abs(nodes_[next].time - nodes_[node].time);
      if (std::isnan(lag)) return;
      lags += lag;
      gaps += gap(node, next);
    });
  }
  const double slowness = gaps > 0 ? lags / gaps : 0;
  const auto spread = [&](int node) {
    for_each_neighbour(node, [&](int next) {
      if (std::isnan(nodes_[next].time))
        arrivals.emplace(nodes_[node].time + slowness * gap(node, next), next);
    });
  };
  for (int node = 0; node < size(); ++node) {
    if (!std::isnan(nodes_[node].time)) spread(node);
  }
  while (!arrivals.empty()) {
    const auto [time, node] = arrivals.top();
    arrivals.pop();
    if (!std::isnan(nodes_[node].time)) continue;
    nodes_[node].time = time;
    spread(node);
  }
  for (Node& island : nodes_) {
    if (std::isnan(island.time)) island.time = std::isfinite(last) ? last : 0;
  }
}

Lattice::Between Lattice::between(int axis, double place) const {
  const double at = (place - grid_.origin[axis]) / (grid_.spacing[axis] * stride_[axis]);
  const double inside = std::clamp(at, 0.0, boxes_.hi[axis] - 1.0);
  const int low = static_cast<int>(inside + 1e-9);
  return {low, std::max(inside - low, 0.0)};
}

std::array<int, 8> Lattice::nodes_from(const Index& low) const {
  std::array<int, 8> nodes{};
  int* next = nodes.data();
  element_corners.for_each([&](Index corner) { *next++ = node_in(low + corner); });
  return nodes;
}

void Lattice::weigh(const std::array<int, 8>& nodes, const Point& part, Reading& reading) {
  const std::array<Point, 2> sides{Point{1 - part[0], 1 - part[1], 1 - part[2]}, part};
  int count = 0;
  double total = 0;
#pragma GCC unroll 8
  for (unsigned corner = 0; corner < 8; ++corner) {
    const double weight = sides[corner / 4][0] * sides[corner / 2 % 2][1] * sides[corner % 2][2];
    if (!(weight > 1e-9) || nodes[corner] < 0) continue;
    reading.nodes[count] = nodes[corner];
    total += reading.weights[count++] = weight;
  }
  reading.count = count;
  for (int i = 0; total != 1 && i < count; ++i) reading.weights[i] /= total;
}

Lattice::Reading Lattice::reading_at(const Point& place) const {
  const std::array at{between(0, place[0]), between(1, place[1]), between(2, place[2])};
  Reading reading;
  weigh(nodes_from({at[0].low, at[1].low, at[2].low}), {at[0].part, at[1].part, at[2].part},
        reading);
  return reading;
}

Lattice::CellReader::CellReader(const Lattice& lattice, const Box& box)
    : lattice_(lattice), first_(box.lo) {
  for (int axis = 0; axis < 3; ++axis) {
    for (Index cell = box.lo; cell[axis] < box.hi[axis]; ++cell[axis])
      axes_[axis].push_back(lattice.between(axis, lattice.grid_.position(cell)[axis]));
  }
}

const Lattice::Reading& Lattice::CellReader::at(const Index& cell) {
  const Between& x = axes_[0][cell[0] - first_[0]];
  const Between& y = axes_[1][cell[1] - first_[1]];
  const Between& z = axes_[2][cell[2] - first_[2]];
  if (z.low != low_[2] || y.low != low_[1] || x.low != low_[0]) {
    low_ = {x.low, y.low, z.low};
    nodes_ = lattice_.nodes_from(low_);
  }
  weigh(nodes_, {x.part, y.part, z.part}, reading_);
  return reading_;
}

double Lattice::time_at(const Reading& reading) const {
  double time = 0;
  for (int i = 0; i < reading.count; ++i)
    time += reading.weights[i] * nodes_[reading.nodes[i]].time;
  return time;
}

double Lattice::spacing() const {
  double least = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid_.thin(axis)) least = std::min(least, stride_[axis] * grid_.spacing[axis]);
  }
  return least;
}

std::vector<double> Lattice::distances_from(const std::vector<Point>& places, double most) const {
  using Arrival = std::pair<double, int>;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
  std::vector<double> distances(nodes_.size(), INFINITY);
  const auto arrive = [&](int node, double distance) {
    if (distance <= most && distance < distances[node])
      arrivals.emplace(distances[node] = distance, node);
  };
  for (const Point& place : places) {
    const Reading reading = reading_at(place);
    for (int i = 0; i < reading.count; ++i) arrive(reading.nodes[i], 0);
  }
  while (!arrivals.empty()) {
    const auto [distance, node] = arrivals.top();
    arrivals.pop();
    if (distance > distances[node]) continue;
    const Index box = box_of(nodes_[node].cell, stride_);
    Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&, from = node, so_far = distance](Index step) {
      if (const int next = node_in(box + step); next >= 0) arrive(next, so_far + gap(from, next));
    });
  }
  return distances;
}

std::vector<std::vector<int>> Lattice::tiles(int most) const {
  std::vector<int> all(nodes_.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<std::vector<int>> tiles;
  for (std::vector<std::span<int>> left{all}; !left.empty();) {
    const std::span<int> part = left.back();
    left.pop_back();
    const std::size_t count = (part.size() + most - 1) / most;
    if (count <= 1) {
      std::ranges::sort(tiles.emplace_back(part.begin(), part.end()));
      continue;
    }
    Point widths;
    for (int axis = 0; axis < 3; ++axis) {
      const auto along = [&](int node) { return nodes_[node].cell[axis]; };
      const auto [low, high] = std::ranges::minmax(part, {}, along);
      widths[axis] = (along(high) - along(low)) * grid_.spacing[axis];
    }
    const auto axis = std::ranges::max_element(widths) - widths.begin();
    const std::size_t cut = part.size() * (count / 2) / count;
    std::ranges::nth_element(part, part.begin() + cut, {},
                             [&](int node) { return std::pair(nodes_[node].cell[axis], node); });
    left.insert(left.end(), {part.first(cut), part.subspan(cut)});
  }
  return tiles;
}

int Lattice::upwind(int node, int axis) const {
  int earliest = node;
  for (const int side : {-1, 1}) {
    const int next = neighbour(node, axis, side);
    if (next >= 0 && nodes_[next].time < nodes_[earliest].time) earliest = next;
  }
  return earliest == node ? -1 : earliest;
}

bool Lattice::has_tissue_at(const Point& place) const {
  Index cell;
  for (int axis = 0; axis < 3; ++axis)
    cell[axis] =
        static_cast<int>(std::lround((place[axis] - grid_.origin[axis]) / grid_.spacing[axis]));
  cell = grid_.wrap(cell);
  return grid_.box().contains(cell) && node_in(box_of(cell, stride_)) >= 0;
}

Point Lattice::slope_at(int node) const {
  Point slope{};
  for (int axis = 0; axis < 3; ++axis) {
    const int from = upwind(node, axis);
    if (from < 0) continue;
    slope[axis] = (nodes_[node].time - nodes_[from].time) / gap(node, from);
    if (nodes_[from].cell[axis] > nodes_[node].cell[axis]) slope[axis] = -slope[axis];
  }
  return slope;
}

double Lattice::slowness(int node) const { return std::sqrt(fit::squared_gap(slope_at(node), {})); }

Point Lattice::normal(int node) const {
  Point slope = slope_at(node);
  const double steepness = std::sqrt(fit::squared_gap(slope, {}));
  for (double& part : slope) part = steepness > 0 ? part / steepness : 0;
  return slope;
}

void Lattice::carry(double* changes, int count) const {
  for (const int node : by_time_) {
    std::array<std::pair<int, double>, 3> sources;
    double total = 0;
    double lag = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const int from = upwind(node, axis);
      sources[axis] = {from, 0};
      if (from < 0) continue;
      const double lead = nodes_[node].time - nodes_[from].time;
      total += sources[axis].second = lead / fit::squared_gap(position(node), position(from));
      lag += sources[axis].second * lead;
    }
    double* own = changes + static_cast<std::ptrdiff_t>(node) * count;
    for (int i = 0; i < count; ++i) own[i] *= total > 0 ? lag / total : 0;
    for (const auto& [from, weight] : sources) {
      if (!(weight > 0)) continue;
      const double* inherited = changes + static_cast<std::ptrdiff_t>(from) * count;
      const double share = weight / total;
      for (int i = 0; i < count; ++i) own[i] += share * inherited[i];
    }
  }
}

}  // namespace adhex::kriging
