#include "formats/inputs/trace_rows.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/inputs/receiver_order.hpp"
#include "formats/inputs/side_values.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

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
  std::erase_if(lists, [](const NameList& list) { return !list.main && !may_name(list.heading); });
  // Headings such as 0.25 and 0.5 may be the receivers' places along a line.
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<double> places;
    for (const Point& position : receivers.positions) places.push_back(position[axis]);
    if (!are_whole(places)) lists.push_back({.names = as_names(places)});
  }
  return lists;
}

constexpr double place_slack = 0.01;  // mm

bool are_one_place(const Point& one, const Point& other) {
  return std::ranges::equal(one, other,
                            [](double a, double b) { return std::abs(a - b) < place_slack; });
}

/// The receivers whose trace is at another receiver's place, and not at their own.
std::vector<std::size_t> misplaced_traces(const std::vector<Point>& own,
                                          const std::vector<Point>& theirs) {
  // The steps' edges lie at no round number, where rounding errors would decide.
  const auto in_steps = [](Point place) {
    for (double& along : place) along = std::floor(along / place_slack + 0.618);
    return place;
  };
  std::set<Point> taken;
  for (const Point& place : theirs) taken.insert(in_steps(place));
  std::vector<std::size_t> misplaced;
  for (std::size_t i = 0; i < own.size(); ++i) {
    if (!are_one_place(own[i], theirs[i]) && taken.contains(in_steps(own[i])))
      misplaced.push_back(i);
  }
  return misplaced;
}

/// Labels such as "(1.5, 2)" or "x=1.5 y=2" may be places, but don't say along which axes.
bool may_be_place(const std::string& label) {
  static const std::regex pair(R"(\d\.\d+[^\d.]+\d|\d[^\d.]+\d+\.\d|\d ?[,;] ?-?\d|y ?=)");
  return std::regex_search(excerpt(label, 100), pair);
}

/// By the x, y and z that the traces have, if any. Those must then be the receivers'. Beside an
/// order that is `named` they may be of another frame, but must not speak against it.
std::optional<TraceOrder> order_by_places(const std::vector<const Axis*>& coordinates,
                                          const std::vector<Point>& positions,
                                          const std::optional<TraceOrder>& named) {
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
    if (named && !find_unit_change(axis->unit, "mm")) continue;
    const UnitChange to_mm = unit_change(axis->unit, "mm");
    given.push_back(axis->name);
    for (std::size_t i = 0; i < places.size(); ++i) {
      const double place = places[named ? (*named)[i] : i];
      own[i][*slot] = std::isfinite(place) ? to_mm(place) : HUGE_VAL;
      theirs[i][*slot] = positions[i][*slot];
    }
  }
  if (std::ranges::equal(own, theirs, are_one_place)) return named;
  if (named) {
    const std::vector<std::size_t> misplaced = misplaced_traces(own, theirs);
    if (misplaced.empty()) return named;
    bad_input(
        "the trace with the name of receiver {} is at another receiver's place by its coordinates "
        "{}; drop the names or the coordinates, whichever are wrong",
        misplaced.front() + 1, fmt::join(given, ", "));
  }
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
    const bool repeats = i > 0 && are_one_place(theirs[receivers[i]], theirs[receivers[i - 1]]);
    if (repeats || !are_one_place(own[traces[i]], theirs[receivers[i]])) {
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
  const std::vector<NameList> lists = lists_along(array, axis);
  if (array.declared.contains("order")) {
    for (const NameMatch& match : find_matches(lists_of(receivers), lists)) {
      if (match.certainty == Certainty::sure && !std::ranges::is_sorted(match.order))
        bad_input(R"(its names give another order than the receivers'; remove them or "order")");
    }
    return std::nullopt;
  }
  const auto named = order_by_names(lists_of(receivers), lists, array.title);
  const auto is_turnable = [](const Axis* one) {
    return spatial_axis(one->name).value_or(2) < 2 && !one->coordinates.empty();
  };
  if (receivers.is_turned && !named && !array.declared.contains("frame") &&
      std::ranges::any_of(coordinates_along(array, axis), is_turnable))
    bad_input(R"(the receivers have the frame "LPS"; give its own coordinates a frame too)");
  auto order = order_by_places(coordinates_along(array, axis), receivers.positions, named);
  for (const NameList& list : lists) {
    const auto place = std::ranges::find_if(list.names, may_be_place);
    if (!order && place != list.names.end())
      refuse_order(fmt::format(R"(its "{}" may be another receiver's place)", excerpt(*place)));
  }
  return order;
}

/// Whether it only says what was measured, as "V" does, or starts a count, as "ch1" does.
bool names_no_receiver(const Words& words, const Words& receiver) {
  const bool starts_count = words.size() <= 2 && (words.back() == "0" || words.back() == "1");
  return starts_count ? std::ranges::count(receiver, words.front()) == 0
                      : std::ranges::all_of(words, is_plain_word);
}

/// A lone trace has no order, but may be another receiver's.
void refuse_other_name(const Array& array, const ListedReceivers& receivers) {
  const auto name = std::ranges::find_if(receivers.columns, &NameList::main);
  if (name == receivers.columns.end() || holds_numbers(*name)) return;
  std::vector<NameList> lists;
  for (std::size_t axis = 0; axis < array.view.shape.size(); ++axis) {
    if (array.view.shape[axis] == 1)
      std::ranges::move(lists_along(array, axis), std::back_inserter(lists));
  }
  for (const Axis& scalar : array.description.scalars) {
    if (!scalar.labels.empty())
      lists.push_back({scalar.name, scalar.labels, is_axis_of_ids(scalar.name)});
  }
  const Words wanted = words_of_name(name->names.front());
  std::string other;
  for (NameList& list : lists) {
    drop_unit(list.names);
    const Words given = words_of_name(list.names.front());
    if (given.empty() || wanted.empty()) continue;
    const auto is_within = [](const Words& part, const Words& whole) {
      return std::ranges::all_of(part, [&](auto& word) { return std::ranges::count(whole, word); });
    };
    const auto run_together = [](const Words& words) {
      return fmt::to_string(fmt::join(words, ""));
    };
    const auto is_in = [&](const NameList& column) {
      return !holds_numbers(column) && words_of_name(column.names.front()) == given;
    };
    if (is_within(wanted, given) || is_within(given, wanted) ||
        run_together(given) == run_together(wanted) ||
        std::ranges::any_of(receivers.columns, is_in))
      return;
    if (list.main && !holds_numbers(list) && !names_no_receiver(given, wanted))
      other = list.names.front();
  }
  if (other.empty()) return;
  refuse_order(fmt::format(R"(its trace is called "{}" and the receiver "{}")", excerpt(other),
                           excerpt(name->names.front())));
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

/// Whether pandas' row numbers show that the receivers were sorted, and the traces lack them.
bool are_shuffled_alone(const ListedReceivers& receivers, const std::vector<NameList>& traces) {
  return std::ranges::any_of(receivers.columns, [&](const NameList& list) {
    return list.heading.empty() && holds_numbers(list) && first_out_of_order(list.names) &&
           std::ranges::count(traces, list.names, &NameList::names) == 0;
  });
}

ArrayPtr with_rows_from(const Array& array, std::size_t axis, const ListedReceivers& receivers) {
  const std::optional<TraceOrder> order = order_along(array, axis, receivers);
  refuse_shuffled_times(array, 1 - axis);
  Array ordered = order && !std::ranges::is_sorted(*order) ? picked(array, axis, *order) : array;
  const auto is_place = [](const Axis* one) { return spatial_axis(one->name).has_value(); };
  ordered.gaps.shuffled_receivers =
      !order && !array.declared.contains("order") &&
      std::ranges::none_of(coordinates_along(array, axis), is_place) &&
      are_shuffled_alone(receivers, lists_along(array, axis));
  return axis == 0 ? std::make_shared<Array>(std::move(ordered)) : transposed(std::move(ordered));
}

/// Only names can tell which axis is the receivers'. Without any it is the first.
ArrayPtr rows_of_square(const Array& array, const ListedReceivers& receivers) {
  for (const std::size_t axis : {1, 0}) {
    if (!has_names_along(array, axis)) continue;
    if (order_along(array, axis, receivers)) return with_rows_from(array, axis, receivers);
  }
  if (has_names_along(array, 0) || has_names_along(array, 1)) {
    bad_input(
        "it is square, so its headings may be receivers or times; give the table of receivers a "
        "column \"name\" with these headings, or remove the header");
  }
  order_along(array, 1, receivers);  // Numbers there must not speak against the order either.
  return with_rows_from(array, 0, receivers);
}

}  // namespace

/// Single precision has spoiled the digits after the sixth.
Words as_names(const std::vector<double>& numbers) {
  const bool whole = are_whole(numbers);
  Words names;
  for (const double number : numbers)
    names.push_back(whole ? fmt::to_string(number) : fmt::format("{:.6g}", number));
  return names;
}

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
  if (receivers.positions.size() == 1 && !array->electrodes && !array->declared.contains("order"))
    refuse_other_name(*array, receivers);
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
  return with_rows_from(*array, fitting[0], receivers);
}

void weigh_order(const Array& rows, const Reporter& reporter) {
  if (!rows.gaps.shuffled_receivers) return;
  reporter.doubt({"orientation",
                  "by their row numbers the receivers have been sorted, so its traces may be in "
                  "their present order, as is assumed, or in the former",
                  "Give both the same names, or drop the receivers' row numbers, as with "
                  "reset_index(drop=True)"});
}

std::vector<std::size_t> flagged_receivers(const ListedReceivers& receivers,
                                           const Reporter& reporter) {
  Words headings;
  for (const NameList& column : receivers.columns) headings.push_back(column.heading);
  const auto is_of_times = [](const std::string& word) {
    return role_of_heading(word) == Role::time;
  };
  // In a table of electrodes, the weights are those of its times.
  const bool has_times = std::ranges::any_of(headings, is_of_times);
  std::vector<std::size_t> flagged;
  Words unknown;
  for (const NameList& column : receivers.columns) {
    if (may_head_weights(column.heading) && !has_times && !is_constant(column)) {
      bad_input("the receivers' column \"{}\" can't weigh their traces; remove it",
                excerpt(column.heading));
    }
    if (column.main || std::ranges::any_of(words_of_name(column.heading), is_of_times)) continue;
    FlagCells cells;
    for (const std::string& cell : column.names) cells.add(cell);
    const auto sense = sense_of_flags(column.heading, cells, headings);
    if (!sense && may_be_unknown_flags(column.heading, cells, headings))
      unknown.push_back(column.heading);
    for (std::size_t i = 0; sense && i < column.names.size(); ++i) {
      const auto keeps = flag_keeps(column.names[i], *sense);
      if (!keeps) {
        bad_input(R"(receiver {} has "{}" under "{}", which does not say whether it counts)", i + 1,
                  excerpt(column.names[i]), excerpt(column.heading));
      }
      if (!*keeps) flagged.push_back(i);
    }
  }
  doubt_flags(unknown, reporter);
  return flagged;
}

}  // namespace adhex::formats
