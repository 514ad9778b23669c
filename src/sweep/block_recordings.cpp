// Made-up recordings, for a fit's probes and its ensemble, and those of its other starts.
#include <algorithm>
#include <cmath>

#include "fit/starts.hpp"
#include "model/observables/names.hpp"
#include "model/observables/recorder.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {

using Recorded = model::TimeLoss::Recorded;

namespace {

/// The register that holds an input while another stands in for it.
std::string replaced_name(const std::string& input) { return "replaced." + input; }

/// The same during a UseRepolarisation.
std::string unamended_name(const std::string& input) { return "unamended." + input; }

/// Whether a trace has a value as near to that step as its closest two are to each other.
bool is_recorded_at(std::span<const double> trace, double step) {
  double nearest = INFINITY;
  double interval = INFINITY;
  double last = -INFINITY;
  for (int i = 0; i < std::ssize(trace); ++i) {
    if (std::isnan(trace[i])) continue;
    nearest = std::min(nearest, std::abs(i - step));
    interval = std::min(interval, i - std::exchange(last, i));
  }
  return std::isfinite(interval) && (std::isnan(step) || nearest <= interval);
}

}  // namespace

Routine Block::rerecord_times(const Rerecord& op, model::Output kind) {
  const model::TimeLoss loss(*problem_, op.beat, *cells_, outputs_->inputs(op.beat), kind);
  const Names names = observable(kind).compared_names(problem_->beats[op.beat], op.beat);
  const double offset = loss.offset_in(op.alignment);
  const std::uint64_t seed = op.seed + static_cast<std::uint64_t>(kind);
  Values times;
  Values errors;
  if (!op.sizes) {
    Names fitted(names.size());
    std::ranges::transform(names, fitted.begin(), fitted_name);
    co_await outputs_->read_all_for(loss, fitted, times);
    loss.rerecorded(times, [&](const Recorded& at) {
      constexpr double most_by_noise = 4;  // A wrong annotation stays one, and so does a misfit.
      const double residual = at.simulated + offset - at.observed;
      const double noise = at.weight > 0 ? op.noise[kind] / std::sqrt(at.weight) : 0;
      const double sign = fit::seeded_sign(seed, at.point);
      if (op.keeps_residuals) return errors.emplace_back(sign * noise - residual);
      const double size = std::abs(residual) > most_by_noise * noise ? residual : noise;
      return errors.emplace_back(sign * size);
    });
  }
  co_await outputs_->read_all_for(loss, names, times);
  auto error = errors.begin();
  registers_[op.into[kind]] = loss.rerecorded(times, [&](const Recorded& at) {
    if (!op.sizes) return at.simulated + offset + *error++;
    const double size = at.weight > 0 ? (*op.sizes)[kind] / std::sqrt(at.weight) : 0;
    return at.simulated + offset + fit::seeded_sign(seed, at.place) * size;
  });
}

void Block::rerecord_waveforms(const Rerecord& op, const model::Observable& of) {
  const std::string name = of.output_name(op.beat);
  Values values = get(name);
  Values fitted = get(fitted_name(name));
  if (of.kind() == model::Output::signals) {
    const model::Table table = of.table(*problem_, problem_->beats[op.beat]).value();
    const model::Recorder recorder{op.alignment.signal_offset.value(),
                                   op.alignment.signal_filter.value()};
    for (Values* rows : {&values, &fitted}) {
      recorder.record(*rows, table.columns, problem_->dt * table.stride);
      of.term(problem_->beats[op.beat])
          .raise_chest_leads(*rows, table.columns, op.alignment.chest_gain.value());
    }
  }
  const double gain = op.alignment.gains[of.kind()];
  const std::uint64_t seed = 0 - op.seed - static_cast<std::uint64_t>(of.kind());
  Values recorded = get(of.input_names(problem_->beats[op.beat], op.beat).front());
  std::size_t i = 0;
  model::for_each_run(*problem_, name, *cells_, [&](std::uint64_t first, int count) {
    for (std::uint64_t place = first; place < first + count; ++place, ++i) {
      if (std::isnan(recorded[i])) continue;
      const double size = op.sizes ? (*op.sizes)[of.kind()] : gain * fitted[i] - recorded[i];
      recorded[i] = gain * values[i] + fit::seeded_sign(seed, place) * size;
      if (op.keeps_residuals) recorded[i] -= size;
    }
  });
  registers_[op.into[of.kind()]] = std::move(recorded);
}

Routine Block::run(const Rerecord& op) {
  ghosts_->set_beat(op.beat);
  if (!op.into.times.empty()) co_await rerecord_times(op, model::Output::times);
  if (!op.into.repolarisation.empty()) co_await rerecord_times(op, model::Output::repolarisation);
  const model::Beat& beat = problem_->beats[op.beat];
  for (const model::Observable& of : observables_of(beat)) {
    if (of.table(*problem_, beat) && !op.into[of.kind()].empty()) rerecord_waveforms(op, of);
  }
}

Routine Block::run(const Sharpen& op) {
  constexpr model::Output kind = model::Output::repolarisation;
  ghosts_->set_beat(op.beat);
  const model::TimeLoss loss(*problem_, op.beat, *cells_, outputs_->inputs(op.beat), kind);
  const Names names = observable(kind).compared_names(problem_->beats[op.beat], op.beat);
  Values times;
  co_await outputs_->read_all_for(loss, names, times);
  const double offset = loss.offset_in({op.offset});
  registers_[sharpened_name(op.beat)] = loss.rerecorded(
      times, [&](const Recorded& at) { return 2 * at.observed - (at.simulated + offset); });
}

void Block::restore_repolarisation() {
  for (const std::string& input : std::exchange(amended_, {})) {
    registers_[input] = std::move(registers_.at(unamended_name(input)));
    registers_.erase(unamended_name(input));
  }
}

Routine Block::run(const UseRepolarisation& op) {
  restore_repolarisation();
  const bool is_sharpened = op.how == fit::RepolarisationUse::sharpened;
  if (!is_sharpened && op.how != fit::RepolarisationUse::left_out) co_return;
  for (int number = 0; number < std::ssize(problem_->beats); ++number) {
    const model::Beat& beat = problem_->beats[number];
    if (!beat.has_recorded_repolarisation()) continue;
    const bool is_map = beat.of_repolarisation() == model::Observation::map;
    Values amended = is_sharpened ? get(sharpened_name(number))
                                  : Values(is_map ? cells_->owned_count() : 0, NAN);
    const std::string& input = amended_.emplace_back(model::observed_repolarisation_name(number));
    registers_[unamended_name(input)] = std::exchange(registers_.at(input), std::move(amended));
  }
}

void Block::restore_inputs() {
  restore_repolarisation();
  for (const std::string& input : std::exchange(substituted_, {})) {
    registers_[input] = std::move(registers_.at(replaced_name(input)));
    registers_.erase(replaced_name(input));
  }
}

Routine Block::run(const Substitute& op) {
  restore_inputs();
  set_amplitudes(op);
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
                           is_inside && !inside.empty() ? inside : outputs_->inputs(op.beat));
  };
  model::TimeLoss loss = loss_of(op.inside);
  ghosts_->set_beat(op.beat);
  Values times;
  co_await outputs_->read_for(loss, op.times, times);
  std::vector<std::uint64_t> unshared = op.set_aside;
  std::ranges::set_difference(loss.weighed_points(times), loss_of(!op.inside).weighed_points(times),
                              std::back_inserter(unshared));
  std::ranges::sort(unshared);
  set_aside(std::move(unshared), times, loss);
  add_sums(model::BeatSums{{.times = loss.sums(times, {op.offset})}}.list());
}

Routine Block::run(const MeasureSignals& op) {
  const auto loss =
      model::signals_observable().loss(*problem_, op.beat, *cells_, outputs_->inputs(op.beat));
  add_sums(model::BeatSums{{.signals = loss->sums(get(op.signals), op.alignment)}}.list());
  co_return;
}

Routine Block::run(const ShiftTimes& op) {
  const model::TimeLoss loss(*problem_, op.beat, *cells_, outputs_->inputs(op.beat));
  ghosts_->set_beat(op.beat);
  Values shifts;
  co_await outputs_->read_for(loss, op.by, shifts);
  registers_[op.into] =
      loss.rerecorded(shifts, [](const Recorded& at) { return at.observed - at.simulated; });
}

Routine Block::run(const Weigh& op) {
  const int beat = op.of.beat;
  ghosts_->set_beat(beat);
  model::TimeLoss loss(*problem_, beat, *cells_, outputs_->inputs(beat), op.kind);
  const Names names = model::observable(op.kind).compared_names(problem_->beats[beat], beat);
  Values times;
  co_await outputs_->read_all_for(loss, names, times);
  set_aside(op.of.set_aside, times, loss);
  Values weights =
      loss.weights_by_place(times, op.by_residual ? std::optional(op.of.offset) : std::nullopt);
  for (double& weight : weights) weight /= op.of.total_weight;
  if (loss.reads_ghosts()) {
    co_await ghosts_->scatter_add(names.front(), weights);
    weights = cells_->unpad(weights);
  }
  registers_[op.into] = std::move(weights);
}

Routine Block::run(const CountReceivers& op) {
  const model::Beat& beat = problem_->beats[op.beat];
  std::span<const double> recorded = get(model::observed_traces_name(beat, op.beat));
  ghosts_->set_beat(op.beat);
  Values times(cells_->padded_count(), NAN);
  if (op.times || beat.timed()) {
    const std::string name = op.times.value_or(model::activation_name(op.beat));
    times = cells_->pad(get(name));
    co_await ghosts_->fill(name, times);
  }
  Values counts(cells_->padded_count());
  for (const int number : model::receivers_in(beat, cells_->owned())) {
    const auto trace = std::exchange(recorded, recorded.subspan(problem_->steps));
    if (is_row_held_out(beat, number, beat.receivers.size())) continue;
    const auto& [element, fraction] = beat.receivers[number];
    for (const auto& [cell, share] : model::shares_of(problem_->grid, element, fraction)) {
      if (!cells_->simulated(cell)) continue;
      const std::size_t i = cells_->padded_index(cell);
      if (is_recorded_at(trace.first(problem_->steps), times[i] / problem_->dt)) counts[i] += share;
    }
  }
  co_await ghosts_->scatter_add(op.into, counts);
  put(op.into, cells_->unpad(counts), true);
}

}  // namespace adhex::sweep
