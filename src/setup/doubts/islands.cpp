#include "setup/doubts/islands.hpp"

#include <algorithm>
#include <numeric>
#include <span>

namespace adhex::setup {
namespace {

Index last_of(const CellRun& run) { return run.first + Index{0, 0, run.count - 1}; }

std::size_t root(std::vector<std::size_t>& parents, std::size_t i) {
  while (parents[i] != i) i = parents[i] = parents[parents[i]];
  return i;
}

}  // namespace

void append_cell(std::vector<CellRun>& runs, Index cell) {
  if (runs.empty() || last_of(runs.back()) + Index{0, 0, 1} != cell) runs.push_back({cell, 0});
  ++runs.back().count;
}

std::size_t Islands::find(Index cell, std::size_t hint) const {
  const auto is_before = [&](const CellRun& run) {
    if (run.first[0] != cell[0]) return run.first[0] < cell[0];
    return run.first[1] != cell[1] ? run.first[1] < cell[1] : run.first[2] + run.count <= cell[2];
  };
  std::span<const CellRun> among = runs_;
  if (hint > 0 && is_before(runs_[hint - 1])) {
    among = among.subspan(hint);
    std::size_t count = 1;
    while (count < among.size() && is_before(among[count - 1])) count *= 2;
    among = among.first(std::min(count, among.size()));
  }
  return among.data() - runs_.data() +
         (std::ranges::partition_point(among, is_before) - among.begin());
}

void Islands::for_each_overlap(const CellRun& run, std::size_t& hint, const auto& visit) const {
  hint = find(run.first, hint);
  for (auto i = hint; i < runs_.size() && runs_[i].first <= last_of(run); ++i) visit(i);
}

void Islands::for_each_neighbour(const CellRun& run, std::array<std::size_t, 9>& hints,
                                 const auto& visit) const {
  std::size_t* hint = hints.data();
  Box{{-1, -1, 0}, {2, 2, 1}}.for_each([&](Index offset) {
    const Index first = grid_.wrap(run.first + offset);
    for_each_overlap({first - Index{0, 0, 1}, run.count + 2}, *hint, visit);
    if (grid_.periodic[2] && first[2] == 0) {
      for_each_overlap({grid_.wrap(first - Index{0, 0, 1}), 1}, *hint, visit);
    }
    ++hint;
  });
}

Islands::Islands(const Grid& grid, std::vector<CellRun> runs)
    : grid_(grid), runs_(std::move(runs)) {
  if (!std::ranges::is_sorted(runs_, {}, &CellRun::first))
    std::ranges::sort(runs_, {}, &CellRun::first);
  std::vector<std::size_t> parents(runs_.size());
  std::iota(parents.begin(), parents.end(), 0);
  std::array<std::size_t, 9> hints{};
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    for_each_neighbour(runs_[i], hints, [&](std::size_t other) {
      const auto [low, high] = std::minmax({root(parents, i), root(parents, other)});
      parents[high] = low;
    });
  }
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const std::size_t first = root(parents, i);
    if (first == i) sizes_.push_back(0);
    islands_.push_back(first == i ? sizes_.size() - 1 : islands_[first]);
    sizes_[islands_.back()] += runs_[i].count;
  }
}

std::optional<std::size_t> Islands::at(Index cell) const {
  std::optional<std::size_t> island;
  std::size_t hint = 0;
  for_each_overlap({grid_.wrap(cell), 1}, hint, [&](std::size_t i) { island = islands_[i]; });
  return island;
}

std::vector<std::vector<Index>> Islands::cells() const {
  std::vector<std::vector<Index>> cells(count());
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    for (int z = 0; z < runs_[i].count; ++z) {
      cells[islands_[i]].push_back(runs_[i].first + Index{0, 0, z});
    }
  }
  return cells;
}

Islands Islands::within(const Box& window) const {
  std::vector<CellRun> clipped;
  std::size_t hint = 0;
  Box{window.lo, {window.hi[0], window.hi[1], window.lo[2] + 1}}.for_each([&](Index row) {
    for_each_overlap({row, window.extent(2)}, hint, [&](std::size_t i) {
      const Index first = std::max(runs_[i].first, row);
      clipped.push_back({first, std::min(last_of(runs_[i])[2] + 1, window.hi[2]) - first[2]});
    });
  });
  return {grid_, std::move(clipped)};
}

std::optional<std::size_t> island_of_corner(const Islands& elements, Index cell) {
  std::optional<std::size_t> island;
  element_corners.for_each([&](Index corner) {
    if (!island) island = elements.at(cell - corner);
  });
  return island;
}

}  // namespace adhex::setup
