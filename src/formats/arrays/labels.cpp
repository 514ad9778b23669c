#include "formats/arrays/labels.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/table_kinds.hpp"

namespace adhex::formats {
namespace {

/// A label such as "y (cm)", "fx" or "z_fibre", as an axis.
Axis component_of(const std::string& label) {
  const std::optional<Axis> axis = understood_axis(label);
  if (axis || label.empty()) return axis.value_or(Axis{});
  return {.name = label.substr(label.size() - 1)};
}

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
  if (std::ranges::count(places, labels.size()) > 0) return std::nullopt;
  std::string& unit = array.description.unit;
  if (!unit.empty() && units != std::set<std::string>{""}) units.insert(unit);
  if (units.size() > 1) bad_input("its components differ in their units; give them one");
  if (unit.empty()) unit = *units.begin();
  return std::ranges::is_sorted(places) ? array : picked(array, axis, places);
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

/// Null unless the labels of its second axis head the columns of points.
ArrayPtr as_points(const Array& matrix) {
  const Description& description = matrix.description;
  if (description.axes[1].labels.empty() || is_time_axis(description.axes[0].name)) return nullptr;
  std::vector<TableColumn> columns = labelled_columns(matrix);
  if (!is_table_of_points(columns)) return nullptr;
  for (TableColumn& column : columns) {
    if (!description.unit.empty()) column.heading += " (" + description.unit + ')';
  }
  if (!description.axes[0].labels.empty()) columns.push_back({"name", description.axes[0].labels});
  return make_table(columns);
}

Array matrix_by_labels(Array matrix) {
  if (const ArrayPtr points = as_points(matrix)) return *points;
  if (const ArrayPtr points = as_points(*transposed(matrix))) return *points;
  const Description& description = matrix.description;
  if (description.axes[1].labels.empty()) {
    matrix.row_names = description.axes[0].labels;
    const auto has_unit = [](const std::string& name) { return !unit_in_brackets(name).empty(); };
    if (matrix.row_names.size() > 1 && std::ranges::all_of(matrix.row_names, has_unit))
      take_unit(matrix.row_names, matrix);
    return matrix;
  }
  Array table = *make_table(labelled_columns(matrix));
  if (table.description.unit.empty()) table.description.unit = description.unit;
  if (!table.electrodes) table.description.axes = description.axes;
  return table;
}

}  // namespace

Array by_labels(Array array) {
  const std::vector<Axis>& axes = array.description.axes;
  const auto is_spatial = [](const Axis& axis) { return spatial_axis(axis.name).has_value(); };
  if (axes.size() == 2 && std::ranges::none_of(axes, is_spatial)) return matrix_by_labels(array);
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    if (auto ordered = in_order_of_components(array, axis)) return *std::move(ordered);
  }
  return array;
}

}  // namespace adhex::formats
