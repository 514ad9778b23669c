// Reads a register further off than the ghosts reach, by as many exchanges as that takes.
#include <algorithm>
#include <cstdlib>

#include "grid/places.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {

Routine Block::run(const Look& op) {
  const int side = op.cells < 0 ? -1 : 1;
  ghosts_->set_beat(0);
  registers_.seal();
  Values values = get(op.name);
  Places places;
  for (int left = std::abs(op.cells); left > 0; left -= cells_->depth()) {
    InTransit field;
    co_await pad(op.into, values, field);
    const Values& around = field.padded.at(op.into);
    if (places.empty() || left < cells_->depth())
      places =
          places_seen(*cells_, cells_->owned(), op.axis, side * std::min(left, cells_->depth()));
    for (std::size_t i = 0; i < places.size(); ++i)
      values[i] = places[i] == beyond_the_tissue ? 0 : around[places[i]];
    field.check();
  }
  registers_[op.into] = std::move(values);
}

}  // namespace adhex::sweep
