#include "formats/inputs/traces.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "formats/blame.hpp"
#include "formats/limits.hpp"
#include "model/numbers/math.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

/// A Ricker wavelet peaks this many periods after its start, where it is 1e-8 of its peak.
constexpr double ricker_delay = 1.5;

/// The values of a matrix in C order. One of a single row may come as a vector.
Values read_rows(const ArrayPtr& array, std::int64_t rows, std::string_view wanted) {
  if (!array) bad_input("it must be {}, not a number", wanted);
  double count = 1;
  for (const std::int64_t extent : array->view.shape) count *= static_cast<double>(extent);
  if (count > limits::trace_values) {
    bad_input("it is past the limit of {} values", limits::trace_values);
  }
  const Box box{{}, {static_cast<int>(rows), static_cast<int>(count) / static_cast<int>(rows), 1}};
  const auto volume = box.empty() ? std::nullopt : Volume::of(array, box.hi, 1);
  if (!volume) {
    bad_input("it has the shape {}, but must be {}", to_string(array->view.shape), wanted);
  }
  Values values(box.size());
  volume->read(box, box, values.data());
  return values;
}

std::vector<Point> read_positions(const ArrayPtr& array) {
  const Shape& shape = array->view.shape;
  if (shape.size() != 2 || shape[1] != 3 || shape[0] < 1 ||
      std::cmp_greater(shape[0], limits::receivers_per_beat)) {
    bad_input("it has the shape {}, but must be 1 to {} rows of x, y and z", to_string(shape),
              limits::receivers_per_beat);
  }
  return Bytes::adopt(read_rows(array, shape[0], "rows of x, y and z")).to_vector<Point>();
}

double ricker(double periods) {
  const double phase = std::numbers::pi * (periods - ricker_delay);
  return (1 - 2 * phase * phase) * model::exp(-phase * phase);
}

}  // namespace

PlacedReceivers find_receivers(const BeatSpec& spec, ArrayShelf& shelf, const Grid& grid,
                               const std::optional<Field>& mask) {
  const double reach = spec.timed ? spec.electrode_reach : 0;
  if (const auto* listed = std::get_if<std::vector<Point>>(&spec.receivers)) {
    return blaming(spec.key + ".receivers",
                   [&] { return place_receivers(*listed, grid, mask, reach); });
  }
  const auto* file = std::get_if<FieldSpec>(&spec.receivers);
  if (file == nullptr) return {};
  const ArrayPtr array = shelf.get(*file);
  return blaming(describe(*file),
                 [&] { return place_receivers(read_positions(array), grid, mask, reach); });
}

void shape_in_time(const StimulusSpec& spec, const ArrayPtr& wavelet, const model::Problem& problem,
                   model::Stimulus& stimulus) {
  if (!spec.frequency && !spec.wavelet) return;
  Values& factors = stimulus.wavelet;
  if (spec.wavelet) {
    if (spec.start < 0) bad_input("{}: a wavelet can't start before 0", spec.key);
    factors = blaming(describe(*spec.wavelet),
                      [&] { return read_rows(wavelet, 1, "a factor for each step"); });
    factors.resize(std::min<std::size_t>(factors.size(), problem.steps - stimulus.first_step));
  }
  for (int step = stimulus.first_step; spec.frequency && step < problem.steps; ++step) {
    const double periods = (step * problem.dt - spec.start) * *spec.frequency;
    if (periods > 2 * ricker_delay) break;
    factors.push_back(ricker(periods));
  }
  if (!std::ranges::all_of(factors, [](double factor) { return std::isfinite(factor); })) {
    bad_input("{}: the wavelet has a value that is not finite", spec.key);
  }
  stimulus.end_step = stimulus.first_step + static_cast<int>(factors.size());
}

TraceCutter::TraceCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat)
    : beat_(beat), name_(describe(spec)) {
  const ArrayPtr array = shelf.get(spec);
  blaming(name_, [&] {
    const auto rows = std::ssize(beat.receivers);
    values_ = read_rows(array, rows, fmt::format("a row for each of the {} receivers", rows));
    steps_ = values_.size() / rows;
    check_values();
  });
}

void TraceCutter::check_values() const {
  const bool recorded = beat_.of_traces() == model::Observation::traces;
  double squares = 0;
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const double value = values_[i];
    if (recorded && std::isnan(value)) continue;
    if (!std::isfinite(value * value)) {
      bad_input("receiver {} has {} at step {}", i / steps_ + 1, value, i % steps_);
    }
    if (!is_held_out(beat_, i / steps_)) squares += value * value;
  }
  if (recorded && !std::isnormal(squares)) {
    bad_input("the misfit is relative to the traces{}, but their squares add up to {}",
              beat_.held_out > 0 ? " that fit.held_out leaves" : "", squares);
  }
}

Bytes TraceCutter::cut(const Cells& cells) const {
  Values rows;
  for (const std::size_t receiver : model::receivers_in(beat_, cells.owned())) {
    const auto row = std::span(values_).subspan(receiver * steps_, steps_);
    rows.insert(rows.end(), row.begin(), row.end());
  }
  return Bytes::adopt(std::move(rows));
}

void TraceCutter::check_steps(const model::Problem& problem) const {
  if (std::cmp_equal(steps_, problem.steps)) return;
  bad_input("{}: a trace has {} values, but needs one for each of the {} steps of {} ms", name_,
            steps_, problem.steps, problem.dt);
}

}  // namespace adhex::formats
