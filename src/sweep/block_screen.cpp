// A block's part in screening a fit's recorded points. See fit/screen.hpp.
#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

/// A block screens its points a tile at a time, which bounds the memory that this takes.
Partition tiles_of(const Box& owned) {
  constexpr int longest = 48;
  Partition tiles{{.shape = owned.shape()}};
  for (int axis = 0; axis < 3; ++axis) tiles.counts[axis] = (owned.extent(axis) - 1) / longest + 1;
  return tiles;
}

}  // namespace

Routine Block::run(const SetAside& op) {
  time_loss_->set_aside(op.points);
  co_return;
}

Routine Block::run(const Screen& op) {
  const model::Beat& beat = problem_->beats[passes_->beat()];
  totals_.screenings.resize(context_.team.number);
  fit::Screening& screening = totals_.screenings.emplace_back(fit::most_set_aside(*problem_));
  const Partition tiles = tiles_of(cells_->owned());
  tiles.blocks().for_each([&](Index place) {
    const Box tile = tiles.box_at(place).shifted(cells_->owned().lo);
    auto points = time_loss_->residuals(loss_times(), op.offset, tile);
    fit::gathers(*problem_, beat) ? screening.gather(points)
                                  : screening.screen(std::move(points), fit::sets_aside(beat));
  });
  trace_loss_->for_each_step(loss_traces(), op.gain, [&](double before, double now) {
    screening.add_trace_step(before, now);
  });
  co_return;
}

}  // namespace adhex::sweep
