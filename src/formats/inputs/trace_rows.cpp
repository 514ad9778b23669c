#include "formats/inputs/trace_rows.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/inputs/receiver_order.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

bool are_whole(const std::vector<double>& numbers) {
  return std::ranges::all_of(numbers, [](double number) { return number == std::floor(number); });
}

/// Single precision has spoiled the digits after the sixth.
Words as_names(const std::vector<double>& numbers) {
  const bool whole = are_whole(numbers);
  Words names;
  for (const double number : numbers)
    names.push_back(whole ? fmt::to_string(number) : fmt::format("{:.6g}", number));
  return names;
}

/// Flags, weights and times describe a receiver, and do not name it.
bool may_name(const std::string& heading) {
  return !may_head_flags(heading) && !may_head_weights(heading) &&
         role_of_heading(heading) != Role::time;
}

/// The axis and the coordinates beside it.
std::vector<const Axis*> coordinates_along(const Array& array, std::size_t axis) {
  if (array.description.axes.empty()) return {};
  std::vector<const Axis*> all{&array.description.axes[axis]};
  for (const Axis& side : all.front()->beside) all.push_back(&side);
  return all;
}

/// A unit that all of them have in brackets is no part of the names.
void drop_unit(Words& names) {
  const auto has_unit = [&](const std::string& name) {
    return !unit_in_brackets(name).empty() && in_brackets(name) == in_brackets(names.front());
  };
  if (!std::ranges::all_of(names, has_unit)) return;
  for (std::string& name : names) name = trimmed(name.substr(0, name.find_last_of("([")));
}

std::vector<NameList> lists_of(const ListedReceivers& receivers) {
  std::vector<NameList> lists = receivers.columns;
  std::erase_if(lists, [](const NameList& list) { return !may_name(list.heading); });
  // Headings such as 0.25 and 0.5 may be the receivers' places along a line.
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<double> places;
    for (const Point& position : receivers.positions) places.push_back(position[axis]);
    if (!are_whole(places)) lists.push_back({.names = as_names(places)});
  }
  return lists;
}

/// By the x, y and z that the traces have, if any. Those must then be the receivers'.
std::optional<TraceOrder> order_by_places(const std::vector<const Axis*>& coordinates,
                                          const std::vector<Point>& positions) {
  constexpr double slack = 0.01;  // mm
  std::vector<Point> own(positions.size());
  std::vector<Point> theirs(positions.size());
  Words given;
  for (const Axis* axis : coordinates) {
    const auto slot = spatial_axis(axis->name);
    const std::vector<double>& places = axis->coordinates;
    if (!slot || places.empty()) continue;
    const bool counts = axis->unit.empty() && (counts_from(0, places) || counts_from(1, places));
    const auto is_there = [&](double place) {
      return std::ranges::any_of(positions, [&](auto& at) { return at[*slot] == place; });
    };
    if (counts && !std::ranges::all_of(places, is_there)) continue;
    const UnitChange to_mm = unit_change(axis->unit, "mm");
    given.push_back(axis->name);
    for (std::size_t i = 0; i < places.size(); ++i) {
      own[i][*slot] = std::isfinite(places[i]) ? to_mm(places[i]) : HUGE_VAL;
      theirs[i][*slot] = positions[i][*slot];
    }
  }
  const auto is_near = [](const Point& one, const Point& other) {
    return std::ranges::equal(one, other,
                              [](double a, double b) { return std::abs(a - b) < slack; });
  };
  if (std::ranges::equal(own, theirs, is_near)) return std::nullopt;
  const auto sorted = [](const std::vector<Point>& points) {
    TraceOrder order(points.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](std::size_t i) {
      Point rounded = points[i];
      for (double& place : rounded) place = static_cast<float>(place);
      return rounded;
    });
    return order;
  };
  const TraceOrder traces = sorted(own);
  const TraceOrder receivers = sorted(theirs);
  TraceOrder order(positions.size());
  for (std::size_t i = 0; i < order.size(); ++i) {
    const bool repeats = i > 0 && is_near(theirs[receivers[i]], theirs[receivers[i - 1]]);
    if (repeats || !is_near(own[traces[i]], theirs[receivers[i]])) {
      bad_input(
          "its traces have coordinates {}, which single out no trace for receiver {}; name the "
          "traces and the receivers alike, or drop those coordinates",
          fmt::join(given, ", "), receivers[i] + 1);
    }
    order[receivers[i]] = traces[i];
  }
  return order;
}

std::optional<TraceOrder> order_along(const Array& array, std::size_t axis,
                                      const ListedReceivers& receivers) {
  if (receivers.positions.size() == 1) return std::nullopt;
  auto order = order_by_names(lists_of(receivers), lists_along(array, axis), array.title);
  return order ? order : order_by_places(coordinates_along(array, axis), receivers.positions);
}

/// Headings such as "t1", "t10", "t2" have been sorted as text.
void refuse_shuffled_times(const Array& array, std::size_t axis) {
  for (const NameList& list : lists_along(array, axis)) {
    const auto later =
        list.main || list.heading.empty() ? first_out_of_order(list.names) : std::nullopt;
    if (!later) continue;
    bad_input(R"(its samples have "{}" before "{}"; sort them, or remove those labels)",
              excerpt(list.names[*later - 1]), excerpt(list.names[*later]));
  }
}

ArrayPtr with_rows_from(const Array& array, std::size_t axis,
                        const std::optional<TraceOrder>& order) {
  refuse_shuffled_times(array, 1 - axis);
  Array ordered = order && !std::ranges::is_sorted(*order) ? picked(array, axis, *order) : array;
  return axis == 0 ? std::make_shared<Array>(std::move(ordered)) : transposed(std::move(ordered));
}

/// Only names can tell which axis is the receivers'. Without any it is the first.
ArrayPtr rows_of_square(const Array& array, const ListedReceivers& receivers) {
  for (const std::size_t axis : {1, 0}) {
    if (!has_names_along(array, axis)) continue;
    if (const auto order = order_along(array, axis, receivers))
      return with_rows_from(array, axis, order);
  }
  if (has_names_along(array, 0) || has_names_along(array, 1)) {
    bad_input(
        "it is square, so its headings may be receivers or times; give the table of receivers a "
        "column \"name\" with these headings, or remove the header");
  }
  order_along(array, 1, receivers);  // Numbers there must not speak against the order either.
  return with_rows_from(array, 0, order_along(array, 0, receivers));
}

}  // namespace

std::vector<NameList> lists_along(const Array& array, std::size_t axis) {
  std::vector<NameList> lists;
  if (array.description.axes.empty() && axis == 1) lists = array.lists;
  for (const Axis* one : coordinates_along(array, axis)) {
    const bool is_own = one == &array.description.axes[axis];
    if (!one->labels.empty() && (is_own || may_name(one->name))) {
      lists.push_back({one->name, one->labels, is_own});
    } else if (!one->coordinates.empty() && may_name(one->name) && !spatial_axis(one->name)) {
      lists.push_back({one->name, as_names(one->coordinates), is_own && is_axis_of_ids(one->name)});
    }
  }
  for (NameList& list : lists) drop_unit(list.names);
  return lists;
}

bool has_names_along(const Array& array, std::size_t axis) {
  return (axis == 1 && !array.headings.empty()) ||
         std::ranges::any_of(coordinates_along(array, axis), [](const Axis* one) {
           return !one->labels.empty() && !(one->name.empty() && holds_numbers({"", one->labels}));
         });
}

ArrayPtr rows_of_receivers(const ArrayPtr& array, const ListedReceivers& receivers) {
  const Shape& shape = array->view.shape;
  const std::vector<Axis>& axes = array->description.axes;
  // The axes that may be the receivers'. Others of one value may stand beside them and the times.
  std::vector<std::size_t> fitting;
  std::vector<std::size_t> long_axes;
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    const bool is_time = !axes.empty() && is_time_axis(axes[axis].name);
    if (shape[axis] == std::ssize(receivers.positions) && !is_time) fitting.push_back(axis);
    if (shape[axis] != 1) long_axes.push_back(axis);
  }
  if (shape.size() > 2 && long_axes.size() == 2) {
    Array matrix = *array;
    const auto keep_long = [&](auto& list) {
      if (!list.empty()) list = {list[long_axes[0]], list[long_axes[1]]};
    };
    keep_long(matrix.view.shape);
    keep_long(matrix.view.strides);
    keep_long(matrix.description.axes);
    return rows_of_receivers(std::make_shared<Array>(std::move(matrix)), receivers);
  }
  if (shape.size() != 2 || fitting.empty() || array->electrodes) return array;
  if (fitting.size() == 2 && shape[0] > 1) return rows_of_square(*array, receivers);
  return with_rows_from(*array, fitting[0], order_along(*array, fitting[0], receivers));
}

std::vector<std::size_t> flagged_receivers(const ListedReceivers& receivers) {
  Words headings;
  for (const NameList& column : receivers.columns) headings.push_back(column.heading);
  const auto is_of_times = [](const std::string& word) {
    return role_of_heading(word) == Role::time;
  };
  // In a table of electrodes, the weights are those of its times.
  const bool has_times = std::ranges::any_of(headings, is_of_times);
  std::vector<std::size_t> flagged;
  for (const NameList& column : receivers.columns) {
    if (may_head_weights(column.heading) && !has_times && !is_constant(column)) {
      bad_input("the receivers' column \"{}\" can't weigh their traces; remove it",
                excerpt(column.heading));
    }
    if (column.main || std::ranges::any_of(words_of_name(column.heading), is_of_times)) continue;
    FlagCells cells;
    for (const std::string& cell : column.names) cells.add(cell);
    const auto sense = sense_of_flags(column.heading, cells, headings);
    for (std::size_t i = 0; sense && i < column.names.size(); ++i) {
      const auto keeps = flag_keeps(column.names[i], *sense);
      if (!keeps) {
        bad_input(R"(receiver {} has "{}" under "{}", which does not say whether it counts)", i + 1,
                  excerpt(column.names[i]), excerpt(column.heading));
      }
      if (!*keeps) flagged.push_back(i);
    }
  }
  return flagged;
}

}  // namespace adhex::formats
