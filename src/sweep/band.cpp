#include "sweep/band.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/planted.hpp"
#include "halo/unsound.hpp"

namespace adhex::sweep {

using band::period_of;

Band::Band(const model::Problem& problem, const Cells& cells, model::Stepper& stepper)
    : cells_(cells), stepper_(stepper) {
  if (!problem.sleeps) return;
  const Box& all = rule_.emplace(problem, cells).mask().tiles;
  band::tiles_of(cells.owned()).for_each([&](Index place) {
    Tile tile{place, all.index(place), 0};
    cells.for_each_run(band::cells_of(place), [&](const CellRun& run) { tile.cells += run.count; });
    if (tile.cells > 0) tiles_.push_back(tile);
  });
  guarded_tiles_.add(tiles_);
  guarded_tiles_.parity = guarded_tiles_.actual_parity();
}

void Band::set_parameters(const Fields& padded) {
  if (rule_) rule_->set_parameters(padded);
}

void Band::start(int beat, bool dense, const model::BandWidth& width) {
  mask_ = nullptr;
  noted_ = 0;
  if (rule_) stepper_.scale_grain(dense ? 1 : width.grain);
  if (rule_ && !dense) {
    rule_->start(beat, width);
    stepper_.watch_for_grazes(rule_->near_threshold());
    mask_ = &rule_->mask();
  }
  stepper_.set_mask(mask_);
  stepper_.choose_beat(beat);
}

std::uint64_t Band::awake_cells(int step) const {
  if (mask_ == nullptr) return stepper_.awake_cells(step).value_or(cells_.owned_count());
  std::uint64_t count = 0;
  for (const Tile& tile : tiles_) {
    count += mask_->lives[tile.in_mask].awake(period_of(step)) ? tile.cells : 0;
  }
  return count;
}

model::Leak Band::leak_at(int step, const halo::Route& owned) const {
  model::Leak leak;
  if (!changes_at(step)) return leak;
  const int period = period_of(step);
  halo::Payload vector;
  stepper_.state().append_to(vector, model::Vector::adjoint);
  halo::Walk walk(vector.arrays.front().field, owned, 0);
  std::array<double, halo::Route::part_values> adjoint;
  for (const halo::Route::Runs& part : owned.parts()) {
    const Index tile = mask_->tiles.cell(part.tile);
    if (!rule_.value().leaks(tile, period)) continue;
    walk.pack({part, part}, adjoint.data());
    leak.add(rule_.value().leak(tile, period, std::span(adjoint).first(part.count)));
  }
  return leak;
}

void Band::poison(int step) {
  cells_.for_each(cells_.padded(), [&](Index cell, std::size_t /*i*/) {
    if (cells_.owned().contains(cell) && (*mask_)[band::tile_of(cell)].awake(period_of(step)))
      return;
    stepper_.state().set(model::Vector::state, 0, cell, NAN);
  });
}

void Band::wake(int step) {
  if (mask_ != nullptr && planted("poison-ghosts")) poison(step);
  if (!changes_at(step)) return;
  const std::span<const double> rest = rule_.value().rest(period_of(step));
  for (const Tile& tile : tiles_) {
    if (mask_->lives[tile.in_mask].wakes != period_of(step) || planted("tile-wakes-stale"))
      continue;
    stepper_.state().fill(band::cells_of(tile.place), rest);
  }
}

model::Departure Band::departure() const {
  return std::bind_front(&model::Stepper::departure, &stepper_);
}

void Band::note(std::span<const model::Sample> samples) {
  rule_.value().note(samples.subspan(std::exchange(noted_, samples.size())));
  if (stepper_.has_grazed()) rule_.value().note_graze();
}

void Band::observe(int step, std::span<const model::Sample> samples) {
  if (!changes_at(step)) return;
  note(samples);
  rule_.value().observe(period_of(step), departure());
}

Bytes Band::signals(int step, const Box& tiles) const {
  return Bytes::adopt(rule_.value().signals(period_of(step), tiles));
}

void Band::take(int step, const Box& tiles, const Bytes& signals) {
  const bool whole = signals.size() == tiles.size() * sizeof(model::Signal);
  if (!whole || !rule_.value().take(period_of(step), tiles, signals.to_vector<model::Signal>())) {
    throw halo::Unsound(fmt::format("at step {}, a neighbour's mask is not what it was", step));
  }
}

void Band::decide(int step) {
  if (changes_at(step)) rule_.value().decide(period_of(step), departure());
}

void Band::finish(std::span<const model::Sample> samples) {
  if (mask_ == nullptr) return;
  note(samples);
  rule_.value().finish(departure());
}

void Band::check() const {
  if (mask_ == nullptr) return;
  guarded_tiles_.check();
  rule_.value().check();
}

Bytes Band::save(std::span<const model::Sample> samples) {
  if (mask_ == nullptr) return {};
  note(samples);
  return rule_.value().save();
}

void Band::restore(const Bytes& saved, std::size_t samples) {
  if (mask_ != nullptr) rule_.value().restore(saved);
  noted_ = samples;
}

}  // namespace adhex::sweep
