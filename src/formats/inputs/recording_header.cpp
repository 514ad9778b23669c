#include "formats/inputs/recording_header.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/conventions.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// With the units of a row beneath them, in brackets. Nothing if the header has yet other rows.
Words headings_with_units(const Array& array) {
  Words headings = array.headings;
  for (const NameList& row : array.lists) {
    if (row.names == array.headings) continue;
    for (std::size_t i = 0; i < headings.size(); ++i) {
      const std::string& cell = row.names.at(i);
      const std::string unit = is_unit(cell) ? cell : unit_in_brackets(cell);
      if (unit.empty()) return {};
      if (in_brackets(headings[i]) != unit) headings[i] += " (" + unit + ')';
    }
  }
  return headings;
}

/// Fractions that label the rows of a table with headings, as a DataFrame's index may.
std::optional<Axis> clock_beside_rows(const Array& array) {
  const std::vector<Axis>& axes = array.description.axes;
  if (axes.size() != 2 || !axes[0].name.empty() || axes[0].beside.size() != 1) return {};
  Axis clock = with_numbers_from_labels(axes[0].beside.front());
  if (!clock.name.empty() || are_whole(clock.coordinates)) return {};
  clock.name = "time";
  return clock;
}

/// Times that were rounded to their last digit become even again: `interval` apart, or else at a
/// whole rate in Hz.
void undo_rounding(Axis& clock, std::optional<double> interval) {
  std::vector<double>& times = clock.coordinates;
  const double mean = (times.back() - times.front()) / static_cast<double>(times.size() - 1);
  const auto to_ms = find_unit_change(lowercase(clock.unit), "ms");
  if (!to_ms || !first_uneven(times)) return;
  const double ms = clock.unit.empty() && mean < shortest_interval ? 1000 : (*to_ms)(1);
  const double step = interval.value_or(1000 / std::round(1000 / (mean * ms))) / ms;
  std::vector<double> offsets;
  for (const double time : times)
    offsets.push_back(time - step * static_cast<double>(offsets.size()));
  const auto [least, most] = std::ranges::minmax(offsets);
  const double digit = std::pow(10, std::ceil(std::log10(most - least) - 1e-6));
  const auto is_rounded = [&](double time) {
    return std::abs(std::remainder(time, digit)) < digit / 1000;
  };
  if (!(digit < step * 0.999) || !std::ranges::all_of(times, is_rounded)) return;
  for (std::size_t i = 1; i < times.size(); ++i)
    times[i] = times[0] + step * static_cast<double>(i);
}

Array with_column_as_clock(const Array& array, std::optional<double> interval) {
  if (array.headings.size() < 2) return array;
  const Words headings = headings_with_units(array);
  const auto heading = std::ranges::find(headings, "time", axis_meaning);
  if (heading == headings.end()) return array;
  const std::size_t column = heading - headings.begin();
  Axis clock = understood_axis(*heading).value();
  const std::vector<double>& times = clock.coordinates = all_values(picked(array, 1, {column}));
  // Otherwise it may be the trace of a receiver called "T".
  if (times.size() <= 2 || times.back() <= times.front() ||
      !std::ranges::all_of(times, [](double time) { return std::isfinite(time); }))
    return array;
  undo_rounding(clock, interval);
  if (first_uneven(times)) return array;

  std::vector<std::size_t> others(headings.size());
  std::iota(others.begin(), others.end(), 0);
  std::erase(others, column);
  Array timed = with_columns(array, others);
  timed.trimmed.reset();
  timed.description.axes = {std::move(clock), {.labels = timed.headings}};
  return timed;
}

}  // namespace

Array with_columns(Array table, const std::vector<std::size_t>& kept) {
  const Words headings = headings_with_units(table);
  if (headings.empty()) return table;
  table = picked(std::move(table), 1, kept);
  table.headings.clear();
  for (const std::size_t column : kept) table.headings.push_back(headings[column]);
  if (table.trimmed && table.trimmed->headings.size() == headings.size()) {
    table.trimmed = std::make_shared<Array>(with_columns(*table.trimmed, kept));
  } else {
    table.trimmed.reset();
  }
  table.lists.clear();
  table.gaps.numbered_rows = false;
  if (!std::exchange(table.gaps.mixed_units, {}).empty()) take_unit(table.headings, table);
  return table;
}

Array with_clock_as_axis(Array array, std::optional<double> interval) {
  if (array.electrodes || has_time_axis(array)) return array;
  Array timed = with_column_as_clock(array, interval);
  // Beside a clock that has no gap, empty rows are no time that passed.
  if (!has_time_axis(timed) && array.trimmed)
    timed = with_column_as_clock(*array.trimmed, interval);
  if (!has_time_axis(timed)) {
    const auto clock = std::ranges::find(array.headings, "time", axis_meaning);
    if (clock == array.headings.end() || array.gaps.mixed_units.empty() ||
        headings_with_units(array).empty())
      return array;
    bad_input(R"(its times under "{}" must rise evenly, and none may be missing)", excerpt(*clock));
  }
  if (!array.description.unit.empty()) timed.description.unit = array.description.unit;
  timed.gaps.cut_off = array.gaps.cut_off;
  settle_clock(timed, interval);
  return timed;
}

void settle_clock(Array& array, std::optional<double> interval) {
  if (const auto clock = has_time_axis(array) ? std::nullopt : clock_beside_rows(array))
    array.description.axes[0] = *clock;
  for (Axis& axis : array.description.axes) {
    const std::vector<double>& times = axis.coordinates;
    // The other names of that axis, such as "sample", do count.
    const bool is_clock = is_time_axis(axis.name) && lowercase(axis.name).starts_with('t');
    if (!is_clock || !axis.unit.empty() || times.size() < 2) continue;
    const bool seconds = interval && is_the_interval(1000 * (times[1] - times[0]), *interval);
    axis.unit = seconds ? "s" : "ms";
    axis.is_unit_assumed = true;
  }
}

bool may_count_samples(const Axis& clock) {
  return (clock.unit.empty() || clock.is_unit_assumed) && are_whole(clock.coordinates);
}

void weigh_sample_numbers(const Array& rows, const TimeSpec& time, const Reporter& reporter) {
  if (rows.description.axes.empty() || rows.view.shape.size() > 2) return;
  Axis index = rows.description.axes.back();
  const auto unnamed = std::ranges::find(index.beside, "", &Axis::name);
  if (index.coordinates.empty() && unnamed != index.beside.end())
    index = with_numbers_from_labels(*unnamed);
  const std::vector<double>& numbers = index.coordinates;
  if (numbers.size() < 2 || !index.unit.empty()) return;
  if (counts_from(0, numbers) || (!index.name.empty() && counts_from(1, numbers))) return;
  // They may also be the samples' times in ms or s, or their steps.
  const double interval = time.trace_interval.value_or(time.dt.value_or(numbers[1]));
  const std::array steps{interval, interval / 1000, interval / time.dt.value_or(interval)};
  const auto is_its_step = [&](double step) { return is_the_interval(numbers[1], step); };
  if (numbers[0] == 0 && !first_uneven(numbers) && std::ranges::any_of(steps, is_its_step)) return;
  reporter.doubt(
      {"clock",
       fmt::format("its samples are numbered {:g}, {:g}, ..., so some may have been dropped, but "
                   "they are laid one after another from time 0",
                   numbers[0], numbers[1]),
       "Keep those rows, with NaN. If it does start at time 0 and has the job's interval, drop its "
       "index, as with reset_index(drop=True)"});
}

}  // namespace adhex::formats
