#include "formats/inputs/side_values.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Numbers = std::vector<double>;

/// Any coordinate of an array, with an entry for each of the array's values.
struct Side {
  std::string name;
  Array values;                      ///< For text, they are places in `line->labels`.
  std::shared_ptr<const Axis> line;  ///< Null for one that spans several axes.
  bool is_axis = false;   ///< Whether it is an axis's own, and would place it under the name x.
  bool is_index = false;  ///< Whether it is an axis's own in any form, as headings are.

  const std::string& unit() const { return values.description.unit; }
  bool is_text() const { return line != nullptr && !line->labels.empty(); }
  bool spans(std::size_t axis) const {
    return values.view.strides[axis] != 0 && values.view.shape[axis] > 1;
  }
  bool varies() const {
    return line == nullptr || std::ranges::adjacent_find(line->coordinates, std::not_equal_to()) !=
                                  line->coordinates.end();
  }
  /// Whether it holds indices: whole numbers with no unit, which rise evenly.
  bool counts() const {
    if (line == nullptr || !unit().empty() || is_text()) return false;
    const Numbers& numbers = line->coordinates;
    return are_whole(numbers) && numbers.front() <= numbers.back() && !first_uneven(numbers);
  }
  std::string cell(double value) const {
    if (is_text()) return line->labels[static_cast<std::size_t>(value)];
    return std::isnan(value) ? "" : fmt::to_string(value);
  }
};

std::vector<Side> sides_of(const Array& array) {
  std::vector<Side> sides;
  const auto add = [&](const Axis& given, std::optional<int> axis, bool is_own) {
    const bool is_index = is_own || given.name.empty();
    Axis line{given.name, given.coordinates, given.unit, given.labels};
    if (is_index) line = with_numbers_from_labels(std::move(line));
    Numbers numbers = line.coordinates;
    if (!line.labels.empty()) {
      numbers.resize(line.labels.size());
      std::iota(numbers.begin(), numbers.end(), 0.0);
    }
    if (numbers.empty()) return;
    const Shape own{std::ssize(numbers)};
    Array values = packed_array(Bytes::adopt(std::move(numbers)), "<f8", own, Order::c);
    values.view = broadcast(values.view, {axis.value_or(0)}, array.view.shape);
    values.description.unit = line.unit;
    const bool is_axis = is_own && given.labels.empty();
    sides.push_back({given.name, std::move(values), std::make_shared<Axis>(std::move(line)),
                     is_axis, is_index});
  };
  const Description& description = array.description;
  for (int axis = 0; axis < std::ssize(description.axes); ++axis) {
    add(description.axes[axis], axis, true);
    for (const Axis& line : description.axes[axis].beside) add(line, axis, false);
  }
  if (description.axes.empty() && array.view.shape.size() == 2)
    add({.labels = array.headings}, 1, true);
  for (const Mesh& mesh : description.meshes) sides.push_back({mesh.name, *mesh.values});
  for (const Axis& scalar : description.scalars) add(scalar, std::nullopt, false);
  return sides;
}

bool may_hold_flags(const Side& side) {
  if (side.is_index && (side.is_text() || !may_head_flags(side.name))) return false;
  if (may_head_flags(side.name) || !side.is_text()) return may_head_flags(side.name);
  FlagCells cells;
  for (const std::string& label : side.line->labels) cells.add(label);
  return axis_meaning(side.name).empty() && sense_of_flags(side.name, cells);
}

/// Those beside the `values` that were recorded.
FlagCells cells_of(const Side& side, const Numbers& values) {
  const Numbers flags = all_values(side.values);
  std::set<double> seen;
  FlagCells cells;
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (is_missing_time(values[i])) continue;
    const bool is_new = seen.insert(std::isnan(flags[i]) ? -HUGE_VAL : flags[i]).second;
    if (is_new && !cells.add(side.cell(flags[i]))) break;
  }
  return cells;
}

/// Sets to NaN those of `values` that it leaves out. Returns whether there were any.
bool apply_flags(const Side& side, Numbers& values) {
  const auto sense = sense_of_flags(side.name, cells_of(side, values));
  Numbers flags = all_values(side.values);
  std::ranges::replace_if(
      flags, [](double flag) { return std::isnan(flag); }, -HUGE_VAL);
  const auto cell_of = [&](double flag) { return side.cell(flag == -HUGE_VAL ? NAN : flag); };
  std::map<double, std::optional<bool>> keeps;
  bool any = false;
  for (std::size_t i = 0; sense && i < values.size(); ++i) {
    if (is_missing_time(values[i])) continue;
    std::optional<bool>& kept = keeps[flags[i]];
    if (!kept) kept = flag_keeps(cell_of(flags[i]), *sense);
    if (!kept) {
      bad_input(
          R"(its coordinate "{}" has "{}", which does not say whether a value is valid; write 1 or 0)",
          excerpt(side.name), excerpt(cell_of(flags[i])));
    }
    if (!*kept) values[i] = NAN;
    any |= !*kept;
  }
  return any;
}

bool is_weight(const Side& side) {
  return !side.is_text() && may_head_weights(side.name) && side.varies();
}

/// For x, y and z, the coordinate that says most, if there is one.
std::array<const Side*, 3> places_among(const std::vector<Side>& sides) {
  // The axis's own places hold against further ones, such as a distance from the top.
  const auto rank = [](const Side& side) {
    const bool is_placed_axis = side.is_axis && side.varies() && !side.counts();
    return std::tuple(is_placed_axis, !side.counts() || !side.varies(), side.varies(),
                      !side.unit().empty(), side.is_axis);
  };
  std::array<const Side*, 3> places{};
  for (const Side& side : sides) {
    const auto slot = side.is_text() ? std::nullopt : spatial_axis(side.name);
    if (!slot) continue;
    const Side*& best = places[*slot];
    const bool is_counting_axis = best != nullptr && best->is_axis && best->varies();
    if (best != nullptr && rank(side) == rank(*best) && side.varies() && !side.counts())
      bad_input("it has two coordinates {}; drop one", side.name);
    if (best == nullptr || (rank(side) > rank(*best) && (side.varies() || !is_counting_axis)))
      best = &side;
  }
  return places;
}

/// Whether it changes in a way that no axis of a grid does.
bool is_off_grid(const Side* place) {
  if (place == nullptr) return false;
  if (place->is_axis) return first_uneven(place->line->coordinates).has_value();
  return place->varies() && !place->counts();
}

bool is_spanned(const std::array<const Side*, 3>& places, std::size_t axis) {
  return std::ranges::any_of(places, [&](const Side* one) { return one && one->spans(axis); });
}

/// Rows of x, y, z and time need no labels, and may have copies of their columns beside them.
bool may_list_points(const Array& array) {
  const Shape& shape = array.view.shape;
  const auto is_place = [](const Axis& axis) { return spatial_axis(axis.name).has_value(); };
  return shape.size() == 2 && (shape[1] == 4 || shape[1] == 5) &&
         array.description.meshes.empty() &&
         (array.description.axes.empty() || !is_place(array.description.axes[1]));
}

/// In mm, for each of the map's values.
Numbers positions_along(int slot, const Side* place, std::size_t count, const GridSpec& grid) {
  if (place == nullptr) {
    if (grid.shape && (*grid.shape)[slot] > 1) {
      bad_input(
          "its coordinates are no grid's, so it is read as points, but it has no {0}; give it a "
          "coordinate {0}",
          "xyz"[slot]);
    }
    return Numbers(count, grid.origin.value_or(Point{})[slot]);
  }
  const Numbers places = all_values(converted(place->values, unit_change(place->unit(), "mm")));
  const auto is_fraction = [](double one) { return one > std::floor(one); };
  if (place->unit().empty() && place->varies() && std::ranges::none_of(places, is_fraction)) {
    bad_input(
        "its coordinates are no grid's, so it is read as points, but its {} may count pixels; "
        "give that coordinate its units",
        place->name);
  }
  return places;
}

/// Whether they are the places of the grid's cells along the axis that this one is taken for.
bool lies_on_cells(const Side& side, const Shape& shape, const GridSpec& grid) {
  const auto to_mm = find_unit_change(side.unit(), "mm");
  if (side.line == nullptr || !to_mm) return false;
  const Numbers& places = side.line->coordinates;
  // Where two axes are as long, a name such as "north" may mean the other one.
  const bool is_named = !side.name.empty() && side.name != "index";
  if (is_named && std::ranges::count(shape, std::ssize(places)) > 1) return false;
  if (!grid.shape || !grid.spacing || !grid.origin) return true;  // It is read again with those.
  for (int slot = 0; slot < 3; ++slot) {
    const double step = (*grid.spacing)[slot];
    double cell = (*grid.origin)[slot] - step;
    const auto is_next = [&](double at) {
      return std::abs((*to_mm)(at) - (cell += step)) < step / 100;
    };
    if (std::ssize(places) == (*grid.shape)[slot] && std::ranges::all_of(places, is_next))
      return true;
  }
  return false;
}

/// Whether a coordinate with no meaning here may say where the values are, or in which order.
bool may_place(const Side& side) {
  if (side.is_text()) return side.is_index && first_out_of_order(side.line->labels);
  if (spatial_axis(side.name) || may_head_flags(side.name) || is_weight(side)) return false;
  if (!side.varies() || side.counts()) return false;
  if (side.line == nullptr) return !are_marks(all_values(side.values));
  const Numbers& numbers = side.line->coordinates;
  // pandas' row numbers start again where tables were put end to end.
  if (side.is_index) return !side.name.empty() || std::ranges::count(numbers, 0.0) < 2;
  // A list beside an axis that goes up and down describes its rows, and does not place them.
  return std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end() ||
         std::ranges::adjacent_find(numbers, std::less_equal()) == numbers.end();
}

/// Whether what tells them apart starts or ends with x, y or z in the wrong order, as in "ny" and
/// "nx", or "yy" and "xx".
bool are_out_of_order(const std::string& earlier, const std::string& later) {
  const Words parts = differing_parts({earlier, later});
  if (parts[0].empty() || parts[1].empty()) return false;
  const auto falls = [](char one, char next) { return 'x' <= next && next < one && one <= 'z'; };
  return falls(parts[0].front(), parts[1].front()) || falls(parts[0].back(), parts[1].back());
}

/// Labels such as "x0", "x1", ... name their axis. Where the grid is as long along that one as
/// along the one that they would be laid on, the array may be transposed.
void refuse_labels_of_other_axis(const Side& side, const Shape& shape, const GridSpec& grid) {
  if (!side.is_index || !side.is_text() || !grid.shape || !numbering_of(side.line->labels)) return;
  const auto named = spatial_axis(words_of_name(side.line->labels.front()).front());
  int slot = -1;
  for (std::size_t axis = 0; named && axis < shape.size(); ++axis) {
    if (shape[axis] == 1) continue;
    ++slot;
    while (slot < 3 && (*grid.shape)[slot] == 1) ++slot;
    if (!side.spans(axis) || slot >= 3 || slot == *named || (*grid.shape)[*named] != shape[axis])
      continue;
    bad_input(
        R"(its labels such as "{}" lie along what is read as {}; transpose it if they count along )"
        "{}, and otherwise remove them",
        excerpt(side.line->labels.front()), "xyz"[slot], "xyz"[*named]);
  }
}

void refuse_axes_out_of_order(const Array& field, const std::array<const Side*, 3>& places) {
  const std::vector<Axis>& axes = field.description.axes;
  const auto is_open = [&](std::size_t axis) {
    return field.view.shape[axis] > 1 && !spatial_axis(axes[axis].name) &&
           !is_spanned(places, axis);
  };
  for (std::size_t later = 1; later < axes.size(); ++later) {
    for (std::size_t axis = 0; axis < later && is_open(later); ++axis) {
      if (!is_open(axis) || !are_out_of_order(axes[axis].name, axes[later].name)) continue;
      bad_input(R"(its axis "{}" comes before "{}"; name its axes x, y and z)",
                excerpt(axes[axis].name), excerpt(axes[later].name));
    }
  }
}

}  // namespace

void doubt_flags(const Words& headings, const Reporter& reporter) {
  if (headings.empty()) return;
  reporter.doubt({"unknown-flags",
                  fmt::format(R"("{}" may mark what is to be left out, but is not used)",
                              excerpt(fmt::to_string(fmt::join(headings, R"(", ")")), 200)),
                  R"(Call it "valid" if 1 keeps a point, or "exclude" if 1 leaves it out)"});
}

Array without_flagged(Array array) {
  Numbers values;
  bool any = false;
  for (const Side& side : sides_of(array)) {
    const bool is_known = may_hold_flags(side);
    if (!is_known && (side.is_index || !axis_meaning(side.name).empty())) continue;
    if (values.empty()) values = all_values(array);
    const FlagCells cells = cells_of(side, values);
    if (is_known && sense_of_flags(side.name, cells)) {
      any |= apply_flags(side, values);
    } else if (may_be_unknown_flags(side.name, cells)) {
      array.gaps.unknown_flags.push_back(side.name);
    }
  }
  if (!any) return array;
  const Shape shape = array.view.shape;
  array.view = packed_array(Bytes::adopt(std::move(values)), "<f8", shape, Order::c).view;
  array.convert = nullptr;
  array.trimmed = nullptr;
  return array;
}

void refuse_flagged(const Array& array) {
  for (const Side& side : sides_of(array)) {
    // A coordinate "mask" is the tissue's, outside which a field's values do not matter.
    if (!may_hold_flags(side) || lowercase(side.name).ends_with("mask")) continue;
    Numbers values = all_values(array);
    std::ranges::replace(values, 0.0, NAN);
    if (!apply_flags(side, values)) continue;
    bad_input(
        "its coordinate \"{}\" marks some of its values as not valid; write NaN or 0 there, or "
        "drop that coordinate",
        excerpt(side.name));
  }
}

void refuse_side_weights(const Array& array, std::string_view advice) {
  for (const Side& side : sides_of(array)) {
    if (!is_weight(side)) continue;
    const Numbers weights = all_values(side.values);
    const Numbers values = all_values(array);
    const bool has_column = may_list_points(array) && array.view.shape[1] == 5;
    std::optional<double> common;
    for (std::size_t i = 0; i < values.size(); ++i) {
      if (is_missing_time(values[i]) || (has_column && weights[i] == values[i / 5 * 5 + 4]))
        continue;
      if (!common) common = weights[i];
      if (!has_column &&
          (weights[i] == *common ? *common > 0 : std::isnan(weights[i]) && std::isnan(*common)))
        continue;
      bad_input("its coordinate \"{}\" would not weigh its values; {}, or drop it",
                excerpt(side.name),
                may_list_points(array) ? "label the columns x, y, z and lat" : advice);
    }
  }
}

bool is_scattered(const Array& map) {
  const std::vector<Side> sides = sides_of(map);
  const auto places = places_among(sides);
  for (std::size_t axis = 0; axis < map.view.shape.size(); ++axis) {
    if (map.view.shape[axis] > 1 && !is_spanned(places, axis)) return false;
  }
  return std::ranges::any_of(places, is_off_grid);
}

Array map_as_points(const Array& map, const GridSpec& grid) {
  const std::vector<Side> sides = sides_of(map);
  const auto places = places_among(sides);
  const Numbers times = all_values(map);
  if (std::ranges::count_if(times, std::not_fn(is_missing_time)) > most_electrodes) {
    bad_input("its coordinates are no grid's, and as points it is past the limit of {}",
              most_electrodes);
  }
  const auto weights = std::ranges::find_if(sides, is_weight);
  if (weights != sides.end() && !role_of_heading(weights->name))
    refuse_unclear_weights(weights->name);
  const std::size_t width = weights == sides.end() ? 4 : 5;
  Numbers rows;
  for (std::size_t column = 0; column < width; ++column) {
    const int slot = static_cast<int>(column);
    const Numbers entries = slot < 3    ? positions_along(slot, places[slot], times.size(), grid)
                            : slot == 3 ? times
                                        : all_values(weights->values);
    for (std::size_t i = 0, at = column; i < times.size(); ++i) {
      if (is_missing_time(times[i])) continue;
      if (column == 0) rows.resize(rows.size() + width);
      rows[std::exchange(at, at + width)] = entries[i];
    }
  }
  if (rows.empty()) bad_input("none of its points has a time");
  for (const Side& side : sides) {
    if (lowercase(side.name) != "beat") continue;
    const Numbers beats = all_values(side.values);
    std::map<Point, double> first_beats;
    for (std::size_t i = 0, at = 0; i < times.size(); ++i) {
      if (is_missing_time(times[i])) continue;
      const Point place{rows[at], rows[at + 1], rows[at + 2]};
      at += width;
      if (std::abs(first_beats.emplace(place, beats[i]).first->second - beats[i]) > 0)
        bad_input("it has times of several beats at one place; give each [[beat]] its own");
    }
  }
  Array points = matrix_of(std::move(rows), width);
  points.electrodes = true;
  points.resolution = map.resolution;
  points.unit_changes.resize(width);
  if (!map.unit_changes.empty()) points.unit_changes[3] = map.unit_changes.front();
  return points;
}

void refuse_unused_places(const Array& field, int components, const GridSpec& grid) {
  const std::vector<Side> sides = sides_of(field);
  const auto places = places_among(sides);
  const Shape& shape = field.view.shape;
  if (field.electrodes || (may_list_points(field) && !is_spanned(places, 1))) return;
  for (const Side& side : sides) {
    const bool is_used = std::ranges::count(places, &side) > 0;
    if (!is_used && (side.line != nullptr || !spatial_axis(side.name))) continue;
    if (!is_off_grid(&side) || side.is_axis) continue;
    bad_input(
        "its coordinate {} is not that of a grid's axis, as in a turned or curved mesh; resample "
        "it onto a grid, or save it as a NIfTI image. Recorded times need x, y and z for each one",
        side.name);
  }
  refuse_axes_out_of_order(field, places);
  const std::vector<Axis>& axes = field.description.axes;
  const auto is_place = [](const Axis& axis) { return spatial_axis(axis.name).has_value(); };
  for (const Side& side : sides) {
    if (std::ranges::none_of(axes, is_place)) refuse_labels_of_other_axis(side, shape, grid);
  }
  // One mesh alone, such as a label for each cell, can't say where the cells are.
  const auto is_odd_mesh = [](const Side& side) { return side.line == nullptr && may_place(side); };
  const bool has_lone_mesh = std::ranges::count_if(sides, is_odd_mesh) == 1;
  for (const Side& side : sides) {
    if (!may_place(side) || field.affine) continue;
    if (has_lone_mesh && is_odd_mesh(side) && side.unit().empty()) continue;
    for (std::size_t axis = 0; axis < shape.size(); ++axis) {
      // Axes that only count, as x = 0, 1, 2, ... does, leave it to meshes to say where they are.
      const auto is_placing = [&](const Side* place) {
        return place != nullptr && place->spans(axis) && (side.line != nullptr || !place->counts());
      };
      if (!side.spans(axis) || std::ranges::any_of(places, is_placing)) continue;
      // in_order_of_axes() reads the headings of a table of vectors.
      const bool is_components = shape[axis] == components;
      if (is_components && (!side.is_index || (axis == 1 && !field.headings.empty()))) continue;
      // Beside a named axis, one of another name is placed by its own coordinates.
      if (side.is_axis && !is_components && std::ranges::any_of(axes, is_place)) continue;
      if (!side.is_index && side.line != nullptr && is_place(axes[axis])) continue;
      if (!side.is_text() && lies_on_cells(side, shape, grid)) continue;
      bad_input(
          "its {} may place or order its values; if it does, name it x, y or z and give it its "
          "units, or sort the values by it. Otherwise drop it",
          side.name.empty() ? "index or header" : "coordinate \"" + excerpt(side.name) + '"');
    }
  }
}

}  // namespace adhex::formats
