#include "formats/inputs/traces.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/hash.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/time_step.hpp"
#include "formats/limits.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

/// A list of electrodes will do: its header says that x, y and z come first.
std::vector<Point> read_positions(const ArrayPtr& listed) {
  const ArrayPtr& array = listed->trimmed ? listed->trimmed : listed;
  const Shape& shape = array->view.shape;
  if (shape.size() != 2 || (shape[1] != 3 && !array->electrodes) || shape[0] < 1 ||
      std::cmp_greater(shape[0], limits::receivers_per_beat)) {
    bad_input("it has the shape {}, but must be 1 to {} rows of x, y and z", to_string(shape),
              limits::receivers_per_beat);
  }
  if (listed->unknown_headings) {
    bad_input("its header does not say which column is which; call them x, y and z");
  }
  const Values values = read_rows(array, shape[0], "rows of x, y and z");
  std::vector<Point> positions;
  for (std::size_t i = 0; i < values.size(); i += shape[1]) {
    positions.push_back({values[i], values[i + 1], values[i + 2]});
  }
  return positions;
}

/// A table without the empty rows or columns that are no receiver's. Empty times keep their place.
ArrayPtr without_padding(const ArrayPtr& array, std::int64_t receivers) {
  if (!array || !array->trimmed || std::ranges::count(array->view.shape, receivers) > 0)
    return array;
  const Shape& whole = array->view.shape;
  const Shape& tight = array->trimmed->view.shape;
  const bool fits = tight == Shape{receivers, whole[1]} || tight == Shape{whole[0], receivers};
  return fits ? array->trimmed : array;
}

}  // namespace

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
  PlacedReceivers placed = blaming(
      describe(*file), [&] { return place_receivers(read_positions(array), grid, mask, reach); });
  if (array->electrodes) placed.columns = array->lists;
  // Rows of x, y and z whose columns have no labels may still have names along them.
  const Array& table = array->trimmed ? *array->trimmed : *array;
  if (!array->electrodes) placed.columns = lists_along(table, 0);
  return placed;
}

TraceCutter::TraceCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat,
                         const ListedReceivers& receivers)
    : beat_(beat), name_(describe(spec)) {
  const auto rows = std::ssize(beat.receivers);
  const ArrayPtr table = without_padding(shelf.get(spec), rows);
  const ArrayPtr array =
      blaming(name_, [&] { return table ? rows_of_receivers(table, receivers) : table; });
  if (array && array->electrodes) bad_input("{}: it lists positions, and not traces", name_);
  const auto wanted = fmt::format(
      "a row or a column for each of the {} receivers, and no other, not even of times", rows);
  values_ = blaming(name_, [&] { return read_rows(array, rows, wanted); });
  columns_ = values_.size() / rows;
  const auto starts_empty = [&](auto row) { return std::isnan(values_[row * columns_]); };
  has_blanks_ = array->trimmed || std::ranges::all_of(std::views::iota(0L, rows), starts_empty);
  if (!is_recording()) return;
  for (const std::size_t row : blaming(name_, [&] { return flagged_receivers(receivers); }))
    std::ranges::fill(std::span(values_).subspan(row * columns_, columns_), NAN);
}

void TraceCutter::lay_on_steps(const model::Problem& problem, std::optional<double> interval,
                               Notes& notes) {
  if (values_.empty()) {
    columns_ = problem.steps;
    check_size(columns_);
    while (values_.size() < beat_.receivers.size() * columns_) {
      values_.push_back(seeded_uniform(0xc07, values_.size()));
    }
  } else if (interval && is_recording()) {
    const std::size_t stride = steps_between_values(*interval, problem.dt);
    const std::size_t within = (problem.steps - 1) / stride + 1;
    if (columns_ > within + 1 || columns_ + 1 < within) {
      notes.push_back(
          fmt::format("{}: it lasts {:.6g} ms and the run {:.6g} ms; the shorter counts", name_,
                      *interval * static_cast<double>(columns_), problem.dt * problem.steps));
    }
    if (has_blanks_)
      notes.push_back(name_ + ": its rows or columns with no values count as time that passed");
    blaming(name_, [&] { spread_out(stride, problem.steps); });
  } else if (std::cmp_not_equal(columns_, problem.steps)) {
    bad_input("{}: a trace has {} values, but needs one for each of the {} steps of {} ms{}", name_,
              columns_, problem.steps, problem.dt,
              is_recording() ? "; or give the ms between its values as time.trace_interval" : "");
  }
  blaming(name_, [&] { check_values(); });
}

void TraceCutter::check_size(std::size_t steps) const {
  const std::size_t rows = beat_.receivers.size();
  if (rows * steps > limits::trace_values) {
    bad_input("{} receivers and {} steps are past the limit of {} values", rows, steps,
              limits::trace_values);
  }
}

void TraceCutter::spread_out(std::size_t stride, std::size_t steps) {
  check_size(steps);
  const std::size_t rows = beat_.receivers.size();
  Values by_step(rows * steps, NAN);
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t i = 0; i < columns_ && i * stride < steps; ++i) {
      by_step[row * steps + i * stride] = values_[row * columns_ + i];
    }
  }
  values_ = std::move(by_step);
  columns_ = steps;
}

void TraceCutter::check_values() const {
  double squares = 0;
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const double value = values_[i];
    if (is_recording() && std::isnan(value)) continue;
    if (!std::isfinite(value * value)) {
      bad_input("receiver {} has {} at step {}", i / columns_ + 1, value, i % columns_);
    }
    if (!is_held_out(beat_, i / columns_)) squares += value * value;
  }
  if (is_recording() && !std::isnormal(squares)) {
    bad_input("the misfit is relative to the traces{}, but their squares add up to {}",
              beat_.held_out > 0 ? " that fit.held_out leaves" : "", squares);
  }
}

Bytes TraceCutter::cut(const Cells& cells) const {
  Values rows;
  for (const std::size_t receiver : model::receivers_in(beat_, cells.owned())) {
    const auto row = std::span(values_).subspan(receiver * columns_, columns_);
    rows.insert(rows.end(), row.begin(), row.end());
  }
  return Bytes::adopt(std::move(rows));
}

Spread TraceCutter::recorded() const {
  Spread spread;
  for (const double value : values_) {
    if (is_recording() && !std::isnan(value)) spread.add(value);
  }
  return spread;
}

}  // namespace adhex::formats
