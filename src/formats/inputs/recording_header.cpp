#include "formats/inputs/recording_header.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>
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
#include "formats/inputs/trace_rows.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// std::regex recurses for each letter, so only so many are searched.
constexpr std::size_t most_searched_letters = 4096;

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

/// The pattern's group, with the capitals that a unit has. Empty if it does not match.
std::string voltage_unit_at(const std::regex& pattern, const std::string& whole) {
  const std::string text = whole.substr(0, most_searched_letters);
  std::smatch found;
  if (!std::regex_search(text, found, pattern)) return {};
  std::string unit = lowercase(found[1].str());
  if (unit.ends_with('v')) unit.back() = 'V';
  return unit;
}

std::vector<Axis> stated_rates(const Array& array) {
  std::vector<Axis> rates = array.description.scalars;
  std::erase_if(rates, [](const Axis& scalar) {
    return scalar.coordinates.empty() || !names_sampling_rate(scalar.name);
  });
  static const std::regex pattern(
      R"(\b(?:fs|sfreq|srate|sampled at|sampl(?:e|ing)[ _]?(?:rate|freq|frequency)))"
      R"([ _(\[]*(k?Hz)?[ )\]:=]*(\d+(?:\.\d+)?(?:e\+?\d+)?)(?![.,]?\d) *(k?Hz)?)",
      std::regex::icase);
  const std::string title = array.title.substr(0, most_searched_letters);
  if (std::smatch found; std::regex_search(title, found, pattern)) {
    rates.push_back({.coordinates = {parse_number(found[2].str()).value_or(NAN)},
                     .unit = found[found[3].matched ? 3 : 1]});
  }
  return rates;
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
  if (!has_time_axis(timed)) return array;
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

std::string voltage_unit_of(const Array& array) {
  // A bare "V" in a name is a chest lead or the quantity.
  static const std::string prefixed = "(?:[umn]|\u00b5|\u03bc)v|(?:micro|milli|nano)?volts?";
  static const std::regex in_name("(?:^|[ _/(\\[])(" + prefixed + ")(?:$|[ _)\\]])",
                                  std::regex::icase);
  static const std::regex in_title(
      "\\b(?:units?|(?:value|amplitude|signal|voltage|potential|data|ecg)s? in)[ :=(\\[]+(" +
          prefixed + "|v)\\b",
      std::regex::icase);
  if (const std::string& stated = array.description.unit; !stated.empty()) {
    static const std::regex alone("^(" + prefixed + "|v)$", std::regex::icase);
    const std::string unit = voltage_unit_at(alone, stated);
    return unit.empty() ? stated : unit;
  }
  const auto unit_of = [](const std::string& name) {
    return voltage_unit_at(in_name, replaced(name, "MV", "mitral valve"));
  };
  for (std::size_t axis = 0; axis < array.view.shape.size(); ++axis) {
    for (const NameList& list : lists_along(array, axis)) {
      std::string unit = unit_of(list.names.front());
      if (!unit.empty() && std::ranges::count(list.names, unit, unit_of) == std::ssize(list.names))
        return unit;
    }
  }
  return voltage_unit_at(in_title, array.title);
}

void refuse_unsure_volts(const Array& array) {
  constexpr double most_volts = 0.2;  // More than any membrane has.
  const auto ends_with_v = [](const std::string& name) {
    return name.ends_with("_V") || name.ends_with(" V") || name.ends_with("/V");
  };
  const auto is_no_volts = [](double value) { return std::abs(value) > most_volts; };
  for (std::size_t axis = 0; axis < array.view.shape.size(); ++axis) {
    for (const NameList& list : lists_along(array, axis)) {
      if (!std::ranges::all_of(list.names, ends_with_v)) continue;
      if (std::ranges::any_of(all_values(array), is_no_volts)) return;
      bad_input(R"x(the V of "{}" may be its unit or its quantity; write "(V)" or "(mV)" instead)x",
                excerpt(list.names.front()));
    }
  }
}

void refuse_other_rate(const Array& array, double interval) {
  const auto is_clock = [](const Axis& axis) {
    const std::vector<double>& times = axis.coordinates;
    return is_time_axis(axis.name) && times.size() > 1 &&
           !(axis.unit.empty() && counts_from(times.front(), times));
  };
  if (std::ranges::any_of(array.description.axes, is_clock)) return;
  for (const Axis& stated : stated_rates(array)) {
    const double rate = stated.coordinates.front();
    const std::string unit = lowercase(stated.unit);
    const bool is_khz = unit == "khz" || (unit.empty() && is_the_interval(1 / rate, interval));
    const double apart = (is_khz ? 1 : 1000) / rate;
    if (!(rate > 0) || is_the_interval(apart, interval)) continue;
    bad_input(
        "by its sampling rate of {} {} its values are {:.6g} ms apart, and not {:.6g} ms; give "
        "that "
        "as time.trace_interval, or remove the rate if it no longer holds",
        rate, is_khz ? "kHz" : "Hz", apart, interval);
  }
}

}  // namespace adhex::formats
