// Reads a register further off than the ghosts reach, by as many exchanges as that takes.
#include <algorithm>
#include <cstdlib>

#include "sweep/block.hpp"

namespace adhex::sweep {

Routine Block::run(const Look& op) {
  Index step{};
  step[op.axis] = op.cells < 0 ? -1 : 1;
  ghosts_->set_beat(0);
  Values values = get(op.name);
  for (int left = std::abs(op.cells); left > 0; left -= cells_->depth()) {
    InTransit field;
    co_await pad(op.into, values, field);
    const Values& around = field.padded.at(op.into);
    cells_->for_each(cells_->owned(), [&](Index cell, std::size_t i) {
      int steps = std::min(left, cells_->depth());
      for (; steps > 0 && cells_->simulated(cell + step); --steps) cell = cell + step;
      values[i] = steps == 0 ? around[cells_->padded_index(cell)] : 0;
    });
    field.check();
  }
  registers_[op.into] = std::move(values);
}

}  // namespace adhex::sweep
