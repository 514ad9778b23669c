#include "formats/inputs/recording_header.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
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
#include "formats/inputs/recording_title.hpp"
#include "formats/inputs/trace_rows.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

bool is_the_interval(double stated, double interval) {
  return std::abs(stated - interval) <= 1e-3 * interval;
}

/// With the units of a row beneath them, in brackets. Nothing if the header has yet other rows.
Words headings_with_units(const Array& array) {
  Words headings = array.headings;
  for (const NameList& row : array.lists) {
    if (row.names == array.headings) continue;
    for (std::size_t i = 0; i < headings.size(); ++i) {
      const std::string& cell = row.names.at(i);
      const std::string unit = is_unit(cell) ? cell : unit_in_brackets(cell);
      if (unit.empty()) return {};
      headings[i] += " (" + unit + ')';
    }
  }
  return headings;
}

std::vector<Sampling> stated_samplings(const Array& array) {
  std::vector<Sampling> found = samplings_in_title(array);
  for (const Axis& scalar : array.description.scalars) {
    if (scalar.coordinates.empty() || !names_sampling_rate(scalar.name)) continue;
    const double rate = scalar.coordinates.front() * (lowercase(scalar.unit) == "khz" ? 1000 : 1);
    if (!(rate > 0)) continue;
    found.push_back({fmt::format("{} = {}", scalar.name, rate), {1000 / rate}, true});
    if (scalar.unit.empty()) found.back().intervals.push_back(1 / rate);
  }
  return found;
}

std::vector<NameList> all_names(const Array& array) {
  std::vector<NameList> lists;
  for (std::size_t axis = 0; axis < array.view.shape.size(); ++axis)
    std::ranges::move(lists_along(array, axis), std::back_inserter(lists));
  return lists;
}

/// Fractions that label the rows of a table with headings, as a DataFrame's index may.
std::optional<Axis> clock_beside_rows(const Array& array) {
  const std::vector<Axis>& axes = array.description.axes;
  if (axes.size() != 2 || !axes[0].name.empty() || axes[0].beside.size() != 1) return {};
  Axis clock = with_numbers_from_labels(axes[0].beside.front());
  const auto is_whole = [](double time) { return time == std::floor(time); };
  if (!clock.name.empty() || std::ranges::all_of(clock.coordinates, is_whole)) return {};
  clock.name = "time";
  return clock;
}

Array with_column_as_clock(Array array) {
  if (array.headings.size() < 2) return array;
  Words headings = headings_with_units(array);
  const auto heading = std::ranges::find(headings, "time", axis_meaning);
  if (heading == headings.end()) return array;
  const std::size_t column = heading - headings.begin();
  Axis clock = understood_axis(*heading).value();
  const std::vector<double>& times = clock.coordinates = all_values(picked(array, 1, {column}));
  // Otherwise it may be the trace of a receiver called "T".
  const bool ticks = times.size() > 2 && times.back() > times.front() &&
                     std::ranges::all_of(times, [](double time) { return std::isfinite(time); }) &&
                     !first_uneven(times);
  if (!ticks) return array;

  std::vector<std::size_t> others(headings.size());
  std::iota(others.begin(), others.end(), 0);
  std::erase(others, column);
  headings.erase(heading);
  array = picked(std::move(array), 1, others);
  array.trimmed.reset();
  array.lists.clear();
  array.gaps.numbered_rows = false;
  if (!std::exchange(array.gaps.mixed_units, {}).empty()) take_unit(headings, array);
  array.description.axes = {std::move(clock), {.labels = headings}};
  array.headings = std::move(headings);
  return array;
}

}  // namespace

Array with_clock_as_axis(Array array, std::optional<double> interval) {
  if (array.electrodes || has_time_axis(array)) return array;
  Array timed = with_column_as_clock(array);
  // Beside a clock that has no gap, empty rows are no time that passed.
  if (!has_time_axis(timed) && array.trimmed) timed = with_column_as_clock(*array.trimmed);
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
  }
}

std::string voltage_unit_of(const Array& array, const Reporter& reporter) {
  if (const std::string& stated = array.description.unit; !stated.empty()) {
    const std::string unit = stated == "v" ? "V" : voltage_unit_in(stated);
    // Bare volts after a dash would have lost a prefix that is not known.
    const char* separators = unit.starts_with('v') ? " /*^0123456789-_" : " /*^0123456789";
    const bool is_one_word = stated.find_first_of(separators) == std::string::npos;
    return is_one_word && !unit.empty() ? unit : stated;
  }
  const auto unit_of = [](const std::string& name) {
    return voltage_unit_in(replaced(name, "MV", "mitral valve"));
  };
  for (const NameList& list : all_names(array)) {
    std::string unit = unit_of(list.names.front());
    if (!unit.empty() && std::ranges::count(list.names, unit, unit_of) == std::ssize(list.names))
      return unit;
  }
  return voltage_unit_in_title(array, reporter);
}

void refuse_unsure_volts(const Array& array) {
  const auto ends_with_v = [](const std::string& name) {
    return name.ends_with("_V") || name.ends_with(" V") || name.ends_with("/V");
  };
  for (const NameList& list : all_names(array)) {
    if (!std::ranges::all_of(list.names, ends_with_v)) continue;
    if (!may_be_volts(array)) return;
    bad_input(R"x(the V of "{}" may be its unit or its quantity; write "(V)" or "(mV)" instead)x",
              excerpt(list.names.front()));
  }
}

void weigh_sampling(const Array& array, double interval, const Reporter& reporter) {
  const auto is_clock = [](const Axis& axis) {
    const std::vector<double>& times = axis.coordinates;
    return is_time_axis(axis.name) && times.size() > 1 &&
           !(axis.unit.empty() && counts_from(times.front(), times));
  };
  if (std::ranges::any_of(array.description.axes, is_clock)) return;
  std::vector<Sampling> all = stated_samplings(array);
  if (std::ranges::any_of(all, &Sampling::sure)) std::erase_if(all, std::not_fn(&Sampling::sure));
  const auto agreeing = std::erase_if(all, [&](const Sampling& stated) {
    return std::ranges::any_of(stated.intervals,
                               [&](double apart) { return is_the_interval(apart, interval); });
  });
  if (all.empty()) return;
  const Sampling& other = all.front();
  const double apart = other.intervals.front();
  if (other.sure && agreeing == 0) {
    bad_input(
        "by its sampling rate of {:.6g} Hz its values are {:.6g} ms apart, and not {:.6g} ms; "
        R"(give that as time.trace_interval, or remove "{}" if it no longer holds)",
        1000 / apart, apart, interval, excerpt(other.text, 80));
  }
  reporter.doubt(
      {"clock",
       fmt::format(R"(its title has "{}", so its values may be {:.6g} ms apart, and not {:.6g})",
                   excerpt(other.text, 80), apart, interval),
       fmt::format(R"(Give that as time.trace_interval, or state one rate, as "# fs = {:.6g} Hz")",
                   1000 / interval)});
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
