#include "model/observables/waveform_loss.hpp"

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

WaveformLoss::WaveformLoss(const Observable& of, const Problem& problem, int beat,
                           const Cells& cells, const Fields& inputs, int stride)
    : of_(of), problem_(problem), beat_(problem.beats[beat]), cells_(cells), stride_(stride) {
  if (of.term(beat_).observation == Observation::none) return;
  observed_ = &input_named(inputs, of.input_names(beat_, beat).front());
}

/// Calls visit(place, observed, held_out).
template <class Visit>
void WaveformLoss::for_each_observed(Visit visit) const {
  if (observed_ == nullptr) return;
  const int columns = of_.table(problem_, beat_).value().columns;
  std::size_t i = 0;
  for (const int row : of_.rows_in(problem_, beat_, cells_.owned())) {
    const bool held_out = is_held_out(beat_, row);
    for (const std::size_t end = i + columns; i < end; ++i) {
      if (!std::isnan((*observed_)[i])) visit(i, (*observed_)[i], held_out);
    }
  }
}

LossSums WaveformLoss::sums(const Values& values, const Alignment& alignment) const {
  const Term term = of_.term(beat_);
  const double gain = alignment.gains[of_.kind()];
  LossSums sums;
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (term.observation == Observation::cotangent) return sums.residual.add(observed * values[i]);
    const double residual = gain * values[i] - observed;
    (held_out ? sums.held_out_weight : sums.weight).add(observed * observed);
    (held_out ? sums.held_out_square : sums.square).add(residual * residual);
    if (held_out || !term.fit_gain) return;
    sums.product.add(values[i] * observed);
    sums.simulated_square.add(values[i] * values[i]);
  });
  return sums;
}

// A fitted gain is at its minimum, so its own change adds nothing to the derivative.
Values WaveformLoss::pull(const Values& values, const Alignment& alignment,
                          double total_weight) const {
  const Term term = of_.term(beat_);
  const double gain = alignment.gains[of_.kind()];
  const bool linear = term.observation == Observation::cotangent;
  Values pull(values.size());
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (held_out && !linear) return;
    const double slope = linear ? observed : gain * (gain * values[i] - observed) / total_weight;
    pull[i] += term.weight * slope;
  });
  return pull;
}

void WaveformLoss::for_each_value(const Values& values, const Alignment& alignment,
                                  const std::function<void(const TraceValue&)>& visit) const {
  if (of_.term(beat_).observation != Observation::traces) return;
  const double gain = alignment.gains[of_.kind()];
  const int columns = of_.table(problem_, beat_).value().columns;
  const std::vector<int> since = steps_since_stimulus(beat_, problem_.steps);
  std::optional<std::size_t> last;  // Recorded values may be several columns apart.
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (held_out) return;
    TraceValue value{gain * values[i] - observed};
    const std::size_t column = i % columns;
    if (column > 0)
      value.stretch = gain * (values[i] - values[i - 1]) * since[column * stride_] / stride_;
    if (last && *last >= i - column)
      value.residual_before = gain * values[*last] - (*observed_)[*last];
    last = i;
    visit(value);
  });
}

}  // namespace adhex::model
