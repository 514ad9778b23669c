#include "formats/arrays/labels.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// Nothing unless the labels of that axis name x, y and z. Their unit is the array's.
std::optional<Array> in_order_of_components(Array array, std::size_t axis) {
  const std::vector<std::string>& labels = array.description.axes[axis].labels;
  if (labels.size() != 3) return std::nullopt;
  std::vector<std::size_t> places(3, labels.size());
  std::set<std::string> units;
  for (std::size_t place = 0; place < labels.size(); ++place) {
    const Axis component = component_of(labels[place]);
    if (const auto slot = spatial_axis(component.name)) places[*slot] = place;
    units.insert(component.unit);
  }
  if (std::ranges::count(places, labels.size()) > 0) {
    if (array.view.shape.size() > 2 && !is_axis_of_ids(array.description.axes[axis].name))
      refuse_misplaced_components(labels);
    return std::nullopt;
  }
  std::string& unit = array.description.unit;
  if (!unit.empty() && units != std::set<std::string>{""}) units.insert(unit);
  if (units.size() > 1) bad_input("its components differ in their units; give them one");
  if (unit.empty()) unit = *units.begin();
  if (std::ranges::is_sorted(places)) return array;
  // What stands beside the components has served, or would now be in the wrong order.
  array.description.axes[axis] = {.name = array.description.axes[axis].name};
  return picked(array, axis, places);
}

/// Under the labels of its second axis.
std::vector<TableColumn> labelled_columns(const Array& matrix) {
  const std::vector<double> values = all_values(*transposed(matrix));
  const std::int64_t rows = matrix.view.shape[0];
  std::vector<TableColumn> columns;
  for (auto first = values.begin(); const std::string& label : matrix.description.axes[1].labels) {
    columns.push_back({label, std::vector(first, first + rows)});
    first += rows;
  }
  return columns;
}

TableColumn column_of(const std::string& heading, const Axis& axis) {
  if (axis.labels.empty()) return {heading, axis.coordinates};
  return {heading, axis.labels};
}

/// None unless the labels of its second axis head the columns of points.
std::vector<TableColumn> points_in_rows(const Array& matrix) {
  const Axis& rows = matrix.description.axes[0];
  const std::vector<std::string>& headings = matrix.description.axes[1].labels;
  if (point_columns(headings).empty()) return {};
  for (const Mesh& mesh : matrix.description.meshes) {
    if (!may_head_flags(mesh.name) && !role_of_heading(mesh.name)) continue;
    bad_input("its coordinate \"{}\" has several values for each point; give it one, or drop it",
              excerpt(mesh.name));
  }
  std::vector<TableColumn> columns = labelled_columns(matrix);
  for (TableColumn& column : columns)
    column.heading = with_tables_unit(column.heading, matrix.description.unit);
  const bool weighted = point_columns(headings).contains(Role::weight);
  for (const Axis& side : rows.beside) {
    const std::optional<Role> role = role_of_heading(side.name);
    if (!role || (role == Role::weight && !weighted)) columns.push_back(column_of(side.name, side));
  }
  if (!rows.labels.empty() || !rows.coordinates.empty())
    columns.push_back(column_of(rows.labels.empty() ? "" : "name", rows));
  return columns;
}

Array matrix_by_labels(Array matrix) {
  if (const auto points = columns_of_points(matrix); !points.empty()) return *make_table(points);
  const Description& description = matrix.description;
  if (description.axes[1].labels.empty()) {
    const std::vector<std::string> names = description.axes[0].labels;
    const auto has_unit = [](const std::string& name) { return !unit_in_brackets(name).empty(); };
    if (names.size() > 1 && std::ranges::all_of(names, has_unit)) take_unit(names, matrix);
    return matrix;
  }
  Array table = *make_table(labelled_columns(matrix));
  if (table.description.unit.empty()) table.description.unit = description.unit;
  if (table.electrodes) return table;
  table.description.axes = description.axes;
  table.description.scalars = description.scalars;
  table.description.meshes = description.meshes;
  return table;
}

bool is_matrix(const Array& array) {
  const auto is_spatial = [](const Axis& axis) { return spatial_axis(axis.name).has_value(); };
  const std::vector<Axis>& axes = array.description.axes;
  return axes.size() == 2 && std::ranges::none_of(axes, is_spatial);
}

}  // namespace

void refuse_misplaced_components(const std::vector<std::string>& labels) {
  for (int place = 0; place < std::ssize(labels); ++place) {
    const auto slot = spatial_axis(component_of(labels[place]).name);
    if (!slot || *slot == place) continue;
    bad_input("its component {} is called \"{}\"; call the three x, y and z", place + 1,
              excerpt(labels[place]));
  }
}

std::vector<TableColumn> columns_of_points(const Array& array) {
  if (!is_matrix(array)) return {};
  std::vector<TableColumn> columns = points_in_rows(array);
  if (!columns.empty() || is_time_axis(array.description.axes[1].name)) return columns;
  return points_in_rows(*transposed(array));
}

Array by_labels(Array array) {
  if (is_matrix(array)) {
    return in_each_reading(matrix_by_labels(array), [&](Array table) {
      table.title.insert(0, table.title == array.title ? "" : array.title);
      table.packed = array.packed;
      table.gaps.out_of_range = array.gaps.out_of_range;
      table.gaps.stale_range = array.gaps.stale_range;
      return table;
    });
  }
  for (std::size_t axis = 0; axis < array.description.axes.size(); ++axis) {
    if (auto ordered = in_order_of_components(array, axis)) return *std::move(ordered);
  }
  return array;
}

}  // namespace adhex::formats
