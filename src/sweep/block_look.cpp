// Reads a register further off than the ghosts reach, by as many exchanges as that takes.
#include <algorithm>
#include <cstdlib>

#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

constexpr std::size_t beyond_the_tissue = -1;

/// For each owned cell, the padded place of the one that is so many steps on.
std::vector<std::size_t> places_seen(const Cells& cells, Index step, int steps) {
  std::vector<std::size_t> places(cells.owned_count());
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    int left = steps;
    for (; left > 0 && cells.simulated(cell + step); --left) cell = cell + step;
    places[i] = left == 0 ? cells.padded_index(cell) : beyond_the_tissue;
  });
  return places;
}

}  // namespace

Routine Block::run(const Look& op) {
  Index step{};
  step[op.axis] = op.cells < 0 ? -1 : 1;
  ghosts_->set_beat(0);
  Values values = get(op.name);
  std::vector<std::size_t> places;
  for (int left = std::abs(op.cells); left > 0; left -= cells_->depth()) {
    InTransit field;
    co_await pad(op.into, values, field);
    const Values& around = field.padded.at(op.into);
    if (places.empty() || left < cells_->depth())
      places = places_seen(*cells_, step, std::min(left, cells_->depth()));
    for (std::size_t i = 0; i < places.size(); ++i)
      values[i] = places[i] == beyond_the_tissue ? 0 : around[places[i]];
    field.check();
  }
  registers_[op.into] = std::move(values);
}

}  // namespace adhex::sweep
