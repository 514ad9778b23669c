#include "setup/velocities/tissue_values.hpp"

#include <algorithm>
#include <cmath>

#include "formats/inputs/fibre.hpp"
#include "formats/parallel.hpp"
#include "setup/cutters/layout.hpp"
#include "setup/cutters/walls.hpp"
#include "setup/doubts/sketch.hpp"

namespace adhex::setup {

TissueValues::TissueValues(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                           int threads)
    : shelf_(shelf), problem_(problem), wall_reach_(file.wall_reach), threads_(threads) {
  const Grid& grid = problem.grid;
  if (file.grid.mask) mask_.emplace(*file.grid.mask, shelf, grid);
  const int widest = std::max(grid.shape[0], grid.shape[1]);
  for (int rows = 16; cells_.empty() && rows < 16 * widest; rows *= 4) find_cells(rows);
}

Index TissueValues::extent() const {
  if (!mask_) return problem_.grid.shape;
  const Partition partition = problem_.partition();
  std::array<Tally, 3> all;
  parallel_for(partition.blocks().size(), threads_, [&](std::size_t id) {
    const Bytes bits = cut_mask(problem_, id, *mask_);
    if (bits.empty()) return;
    const Cells cells = block_cells(problem_, id, bits);
    std::array<Spread, 3> places;
    cells.for_each_run(cells.owned(), [&](const CellRun& run) {
      for (int axis = 0; axis < 3; ++axis) places[axis].add(run.first[axis]);
      places[2].add(run.first[2] + run.count - 1);
    });
    for (int axis = 0; axis < 3; ++axis) all[axis].add(places[axis]);
  });
  Index extent{};
  for (int axis = 0; axis < 3; ++axis) {
    const Spread places = all[axis].total();
    extent[axis] = static_cast<int>(std::max(places.most - places.least, 0.0)) + 1;
  }
  return extent;
}

/// Along so many rows for each of the first two axes.
void TissueValues::find_cells(int rows) {
  const Grid& grid = problem_.grid;
  const Index& shape = grid.shape;
  const Index counts{std::min(rows, shape[0]), std::min(rows, shape[1]), 1};
  Sketch<Box, 256> sketch;
  Box{{}, counts}.for_each([&](Index first) {
    for (int axis = 0; axis < 2; ++axis)
      first[axis] = static_cast<int>((first[axis] + 0.5) * shape[axis] / counts[axis]);
    const Box row{first, first + Index{1, 1, shape[2]}};
    const Values tissue = mask_ ? mask_->read(row) : Values(row.size(), 1);
    row.for_each([&](Index cell) {
      if (!is_set(tissue[cell[2]])) return;
      sketch.add(grid.box().index(cell), [&] { return Box{cell, cell + Index{1, 1, 1}}; });
    });
  });
  cells_ = sketch.items();
}

Spread TissueValues::extremes(const FieldSpec& spec, model::Sign sign) const {
  if (const double* number = spec.number()) return {1, *number, *number};
  const Field field(spec, shelf_, problem_.grid);
  Tally all;
  parallel_for(problem_.partition().blocks().size(), threads_, [&](std::size_t id) {
    const Bytes bits = mask_ ? cut_mask(problem_, id, *mask_) : Bytes();
    if (mask_ && bits.empty()) return;
    const Cells cells = block_cells(problem_, id, bits);
    Values values = field.read(cells, cells.owned());
    borrow_at_walls(field, cells, cells.owned(), wall_reach_, values);
    Spread part;
    for (const double value : values) {
      if (std::isfinite(value) && allows(sign, value)) part.add(value);
    }
    all.add(part);
  });
  return all.total();
}

double TissueValues::typical(const FieldSpec& spec) const {
  if (spec.number() != nullptr) return *spec.number();
  const Field field(spec, shelf_, problem_.grid);
  Values values = values_of(cells_, [&](const Box& cell) { return field.read(cell).front(); });
  std::erase_if(values, [](double value) { return !std::isfinite(value); });
  return values.empty() ? 1 : median(std::move(values));
}

std::vector<Point> TissueValues::fibres(const FieldSpec& spec) const {
  const Field field(spec, shelf_, problem_.grid, 3);
  std::vector<Point> fibres;
  for (const Box& cell : cells_) {
    const Values f = field.read(cell);
    if (const auto fibre = unit_fibre({f[0], f[1], f[2]})) fibres.push_back(*fibre);
  }
  return fibres;
}

std::vector<Values> TissueValues::states(const std::map<std::string, FieldSpec>& initial) const {
  std::vector<Values> states(cells_.size());
  for (const model::StateInfo& info : equation_of(problem_).info().states) {
    const auto given = initial.find(info.name);
    const Field field(given == initial.end() ? FieldSpec{.value = info.initial} : given->second,
                      shelf_, problem_.grid);
    for (std::size_t i = 0; i < cells_.size(); ++i)
      states[i].push_back(field.read(cells_[i]).front());
  }
  std::erase_if(states, [](const Values& state) {
    return !std::ranges::all_of(state, [](double value) { return std::isfinite(value); });
  });
  return states;
}

}  // namespace adhex::setup
