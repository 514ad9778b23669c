// Made-up recordings, for a fit's probes and its ensemble, and those of its other starts.
#include <algorithm>
#include <cmath>

#include "fit/starts.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {

using Recorded = model::TimeLoss::Recorded;

namespace {

/// The register that holds an input while another stands in for it.
std::string replaced_name(const std::string& input) { return "replaced." + input; }

}  // namespace

Routine Block::times_for(const model::TimeLoss& loss, std::string name, Values& times) {
  times = get(name);
  if (!loss.reads_ghosts()) co_return;
  times = cells_->pad(times);
  co_await ghosts_->fill(name, times);
}

Routine Block::rerecord_times(const Rerecord& op) {
  const model::TimeLoss loss(*problem_, op.beat, *cells_, recordings(op.beat));
  const std::string name = model::activation_name(op.beat);
  Values times;
  Values errors;
  if (!op.sizes) {
    co_await times_for(loss, fitted_name(name), times);
    loss.rerecorded(times, [&](const Recorded& at) {
      constexpr double most_by_noise = 4;  // A wrong annotation stays one, and so does a misfit.
      const double residual = at.simulated + op.offset - at.observed;
      const double noise = at.weight > 0 ? op.noise / std::sqrt(at.weight) : 0;
      const double size = std::abs(residual) > most_by_noise * noise ? residual : noise;
      return errors.emplace_back(fit::seeded_sign(op.seed, at.point) * size);
    });
  }
  co_await times_for(loss, name, times);
  auto error = errors.begin();
  registers_[op.into[0]] = loss.rerecorded(times, [&](const Recorded& at) {
    if (!op.sizes) return at.simulated + op.offset + *error++;
    const double size = at.weight > 0 ? op.sizes->front() / std::sqrt(at.weight) : 0;
    return at.simulated + op.offset + fit::seeded_sign(op.seed, at.place) * size;
  });
}

void Block::rerecord_traces(const Rerecord& op) {
  const model::Beat& beat = problem_->beats[op.beat];
  const std::string name = model::traces_name(op.beat);
  const Values& traces = get(name);
  const Values& fitted = get(fitted_name(name));
  Values recorded = get(model::observed_traces_name(beat, op.beat));
  std::size_t i = 0;
  model::for_each_run(*problem_, name, *cells_, [&](std::uint64_t first, int count) {
    for (std::uint64_t place = first; place < first + count; ++place, ++i) {
      if (std::isnan(recorded[i])) continue;
      const double size = op.sizes ? op.sizes->back() : op.gain * fitted[i] - recorded[i];
      recorded[i] = op.gain * traces[i] + fit::seeded_sign(~op.seed, place) * size;
    }
  });
  registers_[op.into[1]] = std::move(recorded);
}

Routine Block::run(const Rerecord& op) {
  ghosts_->set_beat(op.beat);
  if (!op.into[0].empty()) co_await rerecord_times(op);
  if (!op.into[1].empty()) rerecord_traces(op);
}

void Block::restore_inputs() {
  for (const std::string& input : std::exchange(substituted_, {})) {
    registers_[input] = std::move(registers_.at(replaced_name(input)));
    registers_.erase(replaced_name(input));
  }
}

Routine Block::run(const Substitute& op) {
  restore_inputs();
  for (const auto& [input, name] : op.by) {
    registers_[replaced_name(input)] = std::exchange(registers_.at(input), get(name));
    substituted_.push_back(input);
  }
  co_return;
}

Routine Block::run(const MeasureShared& op) {
  Fields inside;
  for (const std::string& name : fit::inputs_of_start(op.beat)) {
    if (registers_.contains(fit::inside_name(name))) inside[name] = get(fit::inside_name(name));
  }
  const std::string pixels = model::pixels_name(op.beat);
  if (!inside.empty() && registers_.contains(pixels)) inside[pixels] = get(pixels);
  const auto loss_of = [&](bool is_inside) {
    return model::TimeLoss(*problem_, op.beat, *cells_,
                           is_inside && !inside.empty() ? inside : recordings(op.beat));
  };
  model::TimeLoss loss = loss_of(op.inside);
  ghosts_->set_beat(op.beat);
  Values times;
  co_await times_for(loss, op.times, times);
  std::vector<std::uint64_t> unshared = op.set_aside;
  std::ranges::set_difference(loss.weighed_points(times), loss_of(!op.inside).weighed_points(times),
                              std::back_inserter(unshared));
  std::ranges::sort(unshared);
  loss.set_aside(std::move(unshared));
  add_sums(loss.sums(times, op.offset));
}

// The pull is the weight times the residual, so one millisecond more adds the weight to it.
Routine Block::run(const Weigh& op) {
  ghosts_->set_beat(op.of.beat);
  std::array<Values, 2> pulls;
  for (int later = 0; later < 2; ++later)
    co_await pull_on_cells(op.of, op.of.offset + later, pulls[later]);
  std::ranges::transform(pulls[1], pulls[0], pulls[1].begin(), std::minus());
  registers_[op.into] = std::move(pulls[1]);
}

Routine Block::run(const CountReceivers& op) {
  const model::Beat& beat = problem_->beats[op.beat];
  std::span<const double> recorded = get(model::observed_traces_name(beat, op.beat));
  Values counts(cells_->padded_count());
  for (const int number : model::receivers_in(beat, cells_->owned())) {
    const auto trace = std::exchange(recorded, recorded.subspan(problem_->steps));
    const auto is_missing = [](double value) { return std::isnan(value); };
    if (is_held_out(beat, number) || std::ranges::all_of(trace.first(problem_->steps), is_missing))
      continue;
    const auto& [element, fraction] = beat.receivers[number];
    for (const auto& [cell, share] : model::shares_of(problem_->grid, element, fraction)) {
      if (cells_->simulated(cell)) counts[cells_->padded_index(cell)] += share;
    }
  }
  ghosts_->set_beat(op.beat);
  co_await ghosts_->scatter_add(op.into, counts);
  put(op.into, cells_->unpad(counts), true);
}

}  // namespace adhex::sweep
