#include "model/observables/waveform_loss.hpp"

#include "model/observables/smoothing.hpp"

namespace adhex::model {
namespace {

/// For each step, how many have passed since the last stimulus began.
std::vector<int> steps_since_stimulus(const Beat& beat, int steps) {
  std::vector<int> since(steps, 1);
  for (const Stimulus& stimulus : beat.stimuli) {
    if (stimulus.first_step < steps) since[std::max(stimulus.first_step, 0)] = 0;
  }
  for (int step = 1; step < steps; ++step) since[step] *= since[step - 1] + 1;
  return since;
}

}  // namespace

/// One waveform and its recording, both smoothed.
struct WaveformLoss::Row {
  std::size_t first = 0;  ///< Its place among the block's values.
  int number = 0;
  bool held_out = false;
  std::vector<std::size_t> counted;  ///< The columns that were recorded.
  Values delayed;                    ///< Not smoothed, and also between the recorded columns.
  Values simulated;
  Values recorded;
};

WaveformLoss::WaveformLoss(const Observable& of, const Problem& problem, int beat,
                           const Cells& cells, const Fields& inputs)
    : of_(of), problem_(problem), beat_(problem.beats[beat]), cells_(cells) {
  if (of.term(beat_).observation == Observation::none) return;
  observed_ = &input_named(inputs, of.input_names(beat_, beat).front());
}

double WaveformLoss::interval() const {
  return problem_.dt * of_.table(problem_, beat_).value().stride;
}

double WaveformLoss::smoothing_width(const Alignment& alignment) const {
  const Term term = of_.term(beat_);
  if (!term.smoothing || term.observation == Observation::cotangent) return 0;
  return std::max(*term.smoothing, alignment.least_smoothing) / interval();
}

Recorder WaveformLoss::recorder(const Alignment& alignment) const {
  if (of_.kind() != Output::signals) return {};
  return {alignment.signal_offset.value(), alignment.signal_filter.value(),
          alignment.chest_gain.value()};
}

Alignment WaveformLoss::completed(const Values& values, Alignment alignment) const {
  if (alignment.signal_offset && alignment.signal_filter && alignment.chest_gain) return alignment;
  const std::size_t columns = of_.table(problem_, beat_).value().columns;
  Waves waves{columns, interval(), smoothing_width(alignment)};
  for_each_row(values, {}, [&](const Row& row) {
    if (row.held_out) return;
    std::ranges::copy(row.delayed, std::back_inserter(waves.simulated));
    std::copy_n(&(*observed_)[row.first], columns, std::back_inserter(waves.recorded));
    waves.is_chest.push_back(of_.term(beat_).has_chest_gain(row.number));
  });
  const Recorder best = best_recorder(waves, beat_, alignment.signal_offset,
                                      alignment.signal_filter, alignment.filter_forms);
  alignment.signal_offset = best.offset;
  alignment.signal_filter = best.filter;
  alignment.chest_gain = best.chest_gain;
  return alignment;
}

void WaveformLoss::for_each_row(const Values& values, const Alignment& alignment,
                                const std::function<void(const Row&)>& visit) const {
  if (observed_ == nullptr) return;
  const Table table = of_.table(problem_, beat_).value();
  const std::size_t columns = table.columns;
  const double width = smoothing_width(alignment);
  const Term term = of_.term(beat_);
  Row row;
  for (const int number : of_.rows_in(problem_, beat_, cells_.owned())) {
    row.number = number;
    row.held_out = is_row_held_out(beat_, number, table.rows, term);
    row.delayed.assign(&values[row.first], &values[row.first] + columns);
    recorder(alignment).record(row.delayed, columns, interval());
    term.raise_chest_leads(row.delayed, columns, recorder(alignment).chest_gain, number);
    row.counted.clear();
    row.simulated.assign(columns, 0);
    row.recorded.assign(columns, 0);
    for (std::size_t i = 0; i < columns; ++i) {
      if (std::isnan((*observed_)[row.first + i])) continue;
      row.counted.push_back(i);
      row.simulated[i] = row.delayed[i];
      row.recorded[i] = (*observed_)[row.first + i];
    }
    smooth_row(row.simulated, width);
    smooth_row(row.recorded, width);
    visit(row);
    row.first += columns;
  }
}

LossSums WaveformLoss::sums(const Values& values, const Alignment& alignment) const {
  const Term term = of_.term(beat_);
  const double gain = alignment.gains[of_.kind()];
  LossSums sums;
  Alignment settled = alignment;
  if (of_.kind() == Output::signals && !values.empty()) {
    settled = completed(values, alignment);
    sums.offset.add(settled.signal_offset.value());
    if (!term.chest_leads.empty()) sums.chest_gain.add(settled.chest_gain.value());
    sums.note(settled.signal_filter.value());
  }
  for_each_row(values, settled, [&](const Row& row) {
    for (const std::size_t i : row.counted) {
      const double simulated = row.simulated[i];
      const double recorded = row.recorded[i];
      if (term.observation == Observation::cotangent) {
        sums.residual.add(recorded * simulated);
        continue;
      }
      const double residual = gain * simulated - recorded;
      (row.held_out ? sums.held_out_weight : sums.weight).add(recorded * recorded);
      (row.held_out ? sums.held_out_square : sums.square).add(residual * residual);
      if (row.held_out || !term.fit_gain) continue;
      sums.product.add(simulated * recorded);
      sums.simulated_square.add(simulated * simulated);
    }
  });
  return sums;
}

// A fitted gain, offset or filter is at its minimum, so its own change adds nothing to the
// derivative.
Values WaveformLoss::pull(const Values& values, const Alignment& alignment,
                          double total_weight) const {
  const Term term = of_.term(beat_);
  const double gain = alignment.gains[of_.kind()];
  const bool linear = term.observation == Observation::cotangent;
  Values pull(values.size());
  for_each_row(values, alignment, [&](const Row& row) {
    if (row.held_out && !linear) return;
    Values own(row.simulated.size());
    for (const std::size_t i : row.counted) {
      const double recorded = row.recorded[i];
      const double slope =
          linear ? recorded : gain * (gain * row.simulated[i] - recorded) / total_weight;
      own[i] += term.weight * slope;
    }
    smooth_row(own, smoothing_width(alignment));
    term.raise_chest_leads(own, own.size(), recorder(alignment).chest_gain, row.number);
    for (const std::size_t i : row.counted) pull[row.first + i] = own[i];
    recorder(alignment).gather(std::span(pull).subspan(row.first, own.size()), own.size(),
                               interval());
  });
  return pull;
}

void WaveformLoss::for_each_value(const Values& values, const Alignment& alignment,
                                  const std::function<void(const TraceValue&)>& visit) const {
  if (of_.term(beat_).observation != Observation::traces) return;
  const double gain = alignment.gains[of_.kind()];
  const int stride = of_.table(problem_, beat_).value().stride;
  const std::vector<int> since = steps_since_stimulus(beat_, problem_.steps);
  const std::ptrdiff_t steps_late = std::lround(recorder(alignment).offset / interval() * stride);
  for_each_row(values, alignment, [&](const Row& row) {
    const Values& simulated = row.delayed;
    Values stretches(row.simulated.size());
    for (const std::size_t i : row.counted) {
      if (i == 0) continue;
      const auto step = std::clamp<std::ptrdiff_t>(
          static_cast<std::ptrdiff_t>(i) * stride - steps_late, 0, problem_.steps - 1);
      stretches[i] = gain * (simulated[i] - simulated[i - 1]) * since[step] / stride;
    }
    smooth_row(stretches, smoothing_width(alignment));
    std::optional<double> before;  // Recorded values may be several columns apart.
    double raw_before = 0;
    for (const std::size_t i : row.counted) {
      const double residual = gain * row.simulated[i] - row.recorded[i];
      const double raw = gain * simulated[i] - (*observed_)[row.first + i];
      visit({residual, std::exchange(before, residual), stretches[i], raw,
             std::exchange(raw_before, raw), row.held_out});
    }
  });
}

}  // namespace adhex::model
