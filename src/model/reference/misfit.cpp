#include "model/reference/misfit.hpp"

#include <cmath>

#include "base/exact_sum.hpp"
#include "model/observables/names.hpp"
#include "model/observables/recorder.hpp"
#include "model/observables/smoothing.hpp"
#include "model/reference/simulation.hpp"

namespace adhex::model::reference {
namespace {

/// The misfit of the times or of the traces, and its derivative by each of them.
struct Part {
  ReferenceBeat summary;
  Values slopes;
};

/// One recorded time, which is compared with a weighted sum of cells' times.
struct Reading {
  std::vector<std::pair<std::size_t, double>> shares;
  double observed;
  double weight;
  bool held_out;
  std::optional<Index> element;  ///< An electrode's.
  double simulated = 0;
  bool reached = true;
  std::optional<double> own_offset;
  std::vector<std::size_t> blanks;  ///< Its cells for which Centre::is_blank().

  /// Rounded in the engine's order: near a fit, a time's last bit is over 1e-12 of it.
  double residual(double offset) const {
    return simulated + own_offset.value_or(offset) - observed;
  }
};

/// `weights` and `pixels` may be empty.
std::vector<Reading> map_readings(const Problem& problem, int number, const Cells& cells,
                                  const Values& observed, const Values& weights,
                                  const Values& pixels) {
  const Beat& beat = problem.beats[number];
  std::vector<Reading> readings;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    if (std::isnan(observed[i])) return;
    const auto pixel =
        pixels.empty() ? problem.grid.global_index(cell) : static_cast<std::uint64_t>(pixels[i]);
    const bool held_out = is_held_out(beat, problem.grid, pixel);
    readings.push_back({{{i, 1.0}}, observed[i], weights.empty() ? 1 : weights[i], held_out});
  });
  return readings;
}

Reading electrode_reading(const Cells& cells, const Electrode& electrode, bool held_out) {
  Reading reading{{}, electrode.observed, electrode.weight, held_out, electrode.element};
  element_corners.for_each([&](Index corner) {
    Index cell = electrode.element;
    double share = 1;
    for (int axis = 0; axis < 3; ++axis) {
      cell[axis] += corner[axis];
      share *= corner[axis] == 1 ? electrode.fraction[axis] : 1 - electrode.fraction[axis];
    }
    if (share == 0) return;
    cell = cells.grid().wrap(cell);
    if (!cells.simulated(cell)) bad_input("electrode {} is outside the tissue", electrode.number);
    reading.shares.emplace_back(cells.owned_index(cell), share);
  });
  return reading;
}

std::vector<Reading> electrode_readings(const Problem& problem, int beat, const Cells& cells,
                                        const Bytes& listed) {
  std::vector<Reading> readings;
  for (const Electrode& electrode : listed.to_vector<Electrode>()) {
    const bool held_out = is_held_out(problem.beats[beat], problem.grid, electrode);
    readings.push_back(electrode_reading(cells, electrode, held_out));
  }
  return readings;
}

std::vector<Reading> centre_readings(const Problem& problem, int beat, const Cells& cells,
                                     const ReferenceInputs& inputs) {
  std::vector<Reading> readings;
  for (const Centre& centre : inputs.at(centres_name(beat)).to_vector<Centre>()) {
    const bool held_out = is_held_out(problem.beats[beat], problem.grid, centre.pixel);
    Reading& reading = readings.emplace_back(electrode_reading(cells, centre.electrode, held_out));
    element_corners.for_each([&](Index corner) {
      if (centre.is_blank(element_corners.index(corner)))
        reading.blanks.push_back(cells.owned_index(centre.electrode.element + corner));
    });
  }
  return readings;
}

/// A cell that has no time has `end` in `times`. A fit's points read only the others, if they can.
void find_reached(const Beat& beat, const Values& times, double end, bool is_shifted,
                  std::vector<Reading>& readings) {
  for (Reading& reading : readings) {
    const auto is_dead = [&](const auto& part) { return times[part.first] == end; };
    const auto is_skipped = [&](const auto& part) {
      return is_dead(part) &&
             (beat.skips_dead_cells() || std::ranges::count(reading.blanks, part.first) > 0);
    };
    auto kept = reading.shares;
    if (std::erase_if(kept, is_skipped) > 0 && !kept.empty()) {
      double sum = 0;
      for (const auto& part : kept) sum += part.second;
      for (auto& part : kept) part.second /= sum;
      reading.shares = kept;
    }
    reading.reached = std::ranges::none_of(reading.shares, is_dead);
    if (!reading.reached && is_shifted && beat.parts_offsets()) {
      reading.own_offset = beat.recording.value().unreached_offset;
    }
  }
}

/// The sum of weight times term(reading) over the held-out readings, or over the others.
double total(const std::vector<Reading>& readings, bool held_out, const auto& term) {
  ExactSum sum;
  for (const Reading& reading : readings) {
    if (reading.held_out == held_out) sum.add(reading.weight * term(reading));
  }
  return sum.value();
}

double one(const Reading& /*reading*/) { return 1; }

/// Gives each reading its simulated time, and has the recorded one count from `clock`.
void read_times(std::vector<Reading>& readings, const Values& times, double clock) {
  for (Reading& reading : readings) {
    reading.observed -= clock;
    for (const auto& [cell, share] : reading.shares) reading.simulated += share * times[cell];
  }
}

/// The first two derivatives of their misfit by the offset, at 0.
std::pair<double, double> offset_slopes(const std::vector<Reading>& readings) {
  if (readings.empty()) return {0, 0};
  const auto moves = [](const Reading& r) { return r.own_offset ? 0.0 : 1.0; };
  const auto slope = [&](const Reading& r) { return moves(r) * r.residual(0); };
  const double weight = total(readings, false, one);
  return {total(readings, false, slope) / weight, total(readings, false, moves) / weight};
}

Part least_squares(const std::vector<Reading>& readings, double offset, const Values& times,
                   Arrivals* arrivals) {
  const double weight = total(readings, false, one);
  if (!(weight > 0)) bad_input("a beat has no observation with any weight");
  const auto squared = [&](const Reading& r) { return r.residual(offset) * r.residual(offset); };
  const double variance = total(readings, false, squared) / weight;

  Part misfit{{variance / 2, 0, std::sqrt(variance)}, Values(times.size())};
  const auto unreached = [](const Reading& r) { return r.reached ? 0.0 : 1.0; };
  misfit.summary.unreached = total(readings, false, unreached) / weight;
  if (const double held = total(readings, true, one); held > 0) {
    misfit.summary.held_out_rms = std::sqrt(total(readings, true, squared) / held);
  }
  // A fitted offset is at its minimum, so its own change adds nothing to the derivative.
  for (const Reading& reading : readings) {
    const double slope = reading.held_out ? 0 : reading.weight * reading.residual(offset) / weight;
    for (const auto& [cell, share] : reading.shares) misfit.slopes[cell] += share * slope;
    if (arrivals != nullptr && !reading.held_out)
      arrivals->add_point(reading.simulated, reading.weight, reading.residual(offset),
                          reading.element);
  }
  return misfit;
}

Part linear(Values cotangent, const Values& times) {
  ExactSum sum;
  for (std::size_t i = 0; i < times.size(); ++i) {
    if (std::isnan(cotangent[i])) cotangent[i] = 0;
    sum.add(cotangent[i] * times[i]);
  }
  return {{.misfit = sum.value()}, std::move(cotangent)};
}

/// Each row has `steps` values, here and below.
double least_squares_gain(const Beat& beat, const Term& term, std::size_t steps,
                          const Values& recorded, const Values& traces) {
  ExactSum product;
  ExactSum square;
  for (std::size_t i = 0; i < traces.size(); ++i) {
    if (std::isnan(recorded[i]) || is_row_held_out(beat, i / steps, traces.size() / steps, term))
      continue;
    product.add(traces[i] * recorded[i]);
    square.add(traces[i] * traces[i]);
  }
  return std::isnormal(square.value()) ? product.value() / square.value() : term.gain;
}

Part relative(const Beat& beat, const Term& term, std::size_t steps, const Values& recorded,
              const Values& traces) {
  const double gain =
      term.fit_gain ? least_squares_gain(beat, term, steps, recorded, traces) : term.gain;
  std::array<ExactSum, 2> errors;  // In the loss, and held out.
  std::array<ExactSum, 2> sizes;
  Values residuals(traces.size());
  for (std::size_t i = 0; i < traces.size(); ++i) {
    if (std::isnan(recorded[i])) continue;
    const int part = is_row_held_out(beat, i / steps, traces.size() / steps, term) ? 1 : 0;
    const double residual = gain * traces[i] - recorded[i];
    errors[part].add(residual * residual);
    sizes[part].add(recorded[i] * recorded[i]);
    if (part == 0) residuals[i] = gain * residual;
  }
  const double size = sizes[0].value();
  for (double& residual : residuals) residual /= size;
  const double variance = errors[0].value() / size;
  Part misfit{{variance / 2, 0, std::sqrt(variance)}, std::move(residuals)};
  misfit.summary.gain = gain;
  if (sizes[1].value() > 0) {
    misfit.summary.held_out_rms = std::sqrt(errors[1].value() / sizes[1].value());
  }
  return misfit;
}

std::vector<Reading> activation_readings(const Problem& problem, int beat, const Cells& cells,
                                         const ReferenceInputs& inputs) {
  const Beat& settings = problem.beats[beat];
  if (settings.centred()) return centre_readings(problem, beat, cells, inputs);
  if (settings.of_times() == Observation::electrodes)
    return electrode_readings(problem, beat, cells, inputs.at(observed_name(beat)));
  if (settings.of_times() != Observation::map) return {};
  const bool pixelated = settings.recording && settings.recording->pixelated;
  return map_readings(problem, beat, cells, input_field(inputs, observed_name(beat), cells),
                      settings.weighted ? input_field(inputs, weights_name(beat), cells) : Values(),
                      pixelated ? input_field(inputs, pixels_name(beat), cells) : Values());
}

std::vector<Reading> repolarisation_readings(const Problem& problem, int beat, const Cells& cells,
                                             const ReferenceInputs& inputs) {
  const Repolarisation asked = problem.beats[beat].repolarisation.value_or(Repolarisation());
  const std::string name = observed_repolarisation_name(beat);
  if (asked.observation == Observation::electrodes)
    return electrode_readings(problem, beat, cells, inputs.at(name));
  if (asked.observation != Observation::map) return {};
  return map_readings(
      problem, beat, cells, input_field(inputs, name, cells),
      asked.weighted ? input_field(inputs, repolarisation_weights_name(beat), cells) : Values(),
      {});
}

/// The parts of the activation times and of the repolarisation times, which share the offset. The
/// second's slopes have its term's weight.
std::pair<Part, Part> of_times(const Problem& problem, int beat, const Cells& cells,
                               const ReferenceInputs& inputs, const Values& times,
                               const Values& repolarisation, Arrivals* arrivals) {
  const Beat& settings = problem.beats[beat];
  const Repolarisation asked = settings.repolarisation.value_or(Repolarisation());
  const double end = problem.dt * problem.steps;
  std::vector<Reading> rises = activation_readings(problem, beat, cells, inputs);
  find_reached(settings, times, end, true, rises);
  read_times(rises, times, settings.clock);
  std::vector<Reading> falls = repolarisation_readings(problem, beat, cells, inputs);
  find_reached(settings, repolarisation, end, !asked.of_durations, falls);
  Values compared = repolarisation;
  if (asked.of_durations) std::ranges::transform(compared, times, compared.begin(), std::minus());
  read_times(falls, compared, asked.of_durations ? 0 : settings.clock);

  const bool has_rises = settings.centred() || settings.of_times() == Observation::map ||
                         settings.of_times() == Observation::electrodes;
  const double of_falls = settings.shifts_repolarisation() ? asked.weight : 0;
  double offset = settings.fit_offset ? 0 : settings.offset - settings.clock;
  if (settings.fit_offset && (has_rises || of_falls > 0)) {
    auto [first, second] = offset_slopes(rises);
    if (of_falls > 0) {
      const auto later = offset_slopes(falls);
      first += of_falls * later.first;
      second += of_falls * later.second;
    }
    offset =
        second > 0 ? -first / second : settings.recording.value_or(Recording()).unreached_offset;
  }

  Part up{{}, Values(times.size())};
  if (has_rises) up = least_squares(rises, offset, times, arrivals);
  if (settings.of_times() == Observation::cotangent)
    up = linear(inputs.at(observed_name(beat)).to_vector<double>(), times);
  if (has_rises || of_falls > 0) up.summary.offset = settings.clock + offset;

  Part down{{}, Values(repolarisation.size())};
  if (settings.has_recorded_repolarisation())
    down = least_squares(falls, asked.of_durations ? 0 : offset, repolarisation, nullptr);
  if (asked.observation == Observation::cotangent)
    down = linear(input_field(inputs, observed_repolarisation_name(beat), cells), repolarisation);
  for (std::size_t i = 0; i < down.slopes.size(); ++i) {
    down.slopes[i] *= asked.weight;
    if (asked.of_durations) up.slopes[i] -= down.slopes[i];
  }
  return {std::move(up), std::move(down)};
}

Part of_traces(const Problem& problem, int beat, const ReferenceInputs& inputs,
               const Values& traces) {
  const Beat& settings = problem.beats[beat];
  if (settings.of_traces() == Observation::none) return {{}, Values(traces.size())};
  const Values given = inputs.at(observed_traces_name(settings, beat)).to_vector<double>();
  return settings.of_traces() == Observation::cotangent
             ? linear(given, traces)
             : relative(settings, {.gain = settings.gain, .fit_gain = settings.fit_gain},
                        problem.steps, given, traces);
}

/// Over the values that were recorded, and rounded as in the engine. The others become `gap`.
Values triangle_sums(Values values, const Values& recorded, std::size_t columns, double width,
                     double gap) {
  const auto fill_gaps = [&](double filling) {
    for (std::size_t i = 0; i < values.size(); ++i) {
      if (std::isnan(recorded[i])) values[i] = filling;
    }
  };
  fill_gaps(0);
  for (std::size_t first = 0; first < values.size(); first += columns)
    smooth_row(std::span(values).subspan(first, columns), width);
  fill_gaps(gap);
  return values;
}

/// `waves` has all leads.
model::Recorder recorder_of(const Beat& beat, Waves waves) {
  const Term& term = beat.signals.value();
  const std::size_t leads = waves.recorded.size() / waves.columns;
  for (std::size_t i = 0; i < waves.recorded.size(); ++i) {
    if (is_row_held_out(beat, i / waves.columns, leads, term)) waves.recorded[i] = NAN;
  }
  for (std::size_t lead = 0; lead < leads; ++lead)
    waves.is_chest.push_back(term.has_chest_gain(lead));
  const bool fits_offset = term.offset_rule == Term::Offset::fitted;
  return best_recorder(waves, beat, fits_offset ? std::nullopt : std::optional(term.offset),
                       term.open_filter.any() ? std::nullopt : std::optional(term.filter));
}

}  // namespace

Misfit beat_misfit(const Problem& problem, int beat, const Cells& cells,
                   const ReferenceInputs& inputs, const Values& times, const Values& traces,
                   Arrivals* arrivals, const Values& repolarisation) {
  const Beat& settings = problem.beats[beat];
  auto [up, down] = of_times(problem, beat, cells, inputs, times, repolarisation, arrivals);
  auto& [timed, by_time] = up;
  auto [traced, by_trace] = of_traces(problem, beat, inputs, traces);
  ReferenceBeat summary = settings.timed() ? timed : traced;
  summary.misfit = timed.misfit + settings.trace_weight * traced.misfit;
  if (settings.of_traces() == Observation::traces) summary.trace_rms = traced.rms;
  summary.held_out_trace_rms = traced.held_out_rms;
  summary.gain = traced.gain;
  for (double& slope : by_trace) slope *= settings.trace_weight;
  if (settings.repolarisation)
    summary.misfit += settings.repolarisation->weight * down.summary.misfit;
  if (settings.has_recorded_repolarisation()) summary.repolarisation_rms = down.summary.rms;
  summary.held_out_repolarisation_rms = down.summary.held_out_rms;
  summary.unreached_repolarisation = down.summary.unreached;
  return {summary, std::move(by_time), std::move(by_trace), {}, std::move(down.slopes)};
}

void add_signals(const Problem& problem, int beat, const ReferenceInputs& inputs,
                 const Values& signals, Misfit& misfit) {
  const Term term = problem.beats[beat].signals.value_or(Term());
  misfit.by_signal.resize(signals.size());
  if (term.observation == Observation::none) return;
  const Values given = inputs.at(observed_signals_name(beat)).to_vector<double>();
  Part part;
  if (term.observation == Observation::cotangent) {
    part = linear(given, signals);
  } else {
    const auto columns = signals.size() / problem.signals.value().leads.size();
    const double interval = problem.dt * problem.signals.value().stride;
    const double width = term.smoothing.value_or(0) / interval;
    const model::Recorder recorder =
        recorder_of(problem.beats[beat], {columns, interval, width, signals, given});
    Values delayed = signals;
    recorder.record(delayed, columns, interval);
    term.raise_chest_leads(delayed, columns, recorder.chest_gain);
    part = relative(problem.beats[beat], term, columns,
                    triangle_sums(given, given, columns, width, NAN),
                    triangle_sums(delayed, given, columns, width, 0));
    part.slopes = triangle_sums(part.slopes, given, columns, width, 0);
    term.raise_chest_leads(part.slopes, columns, recorder.chest_gain);
    if (!term.chest_leads.empty()) misfit.summary.chest_gain = recorder.chest_gain;
    recorder.gather(part.slopes, columns, interval);
    misfit.summary.signal_offset = recorder.offset;
    misfit.summary.signal_filter = recorder.filter;
    misfit.summary.signal_rms = part.summary.rms;
    misfit.summary.held_out_signal_rms = part.summary.held_out_rms;
    misfit.summary.signal_gain = part.summary.gain;
  }
  misfit.summary.misfit += term.weight * part.summary.misfit;
  for (std::size_t i = 0; i < signals.size(); ++i)
    misfit.by_signal[i] = term.weight * part.slopes[i];
}

}  // namespace adhex::model::reference
