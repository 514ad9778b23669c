#include "formats/arrays/labels.hpp"

#include <algorithm>

#include "formats/arrays/elements.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// Where the labels of x, y and z are, if they are like "y", "fx" or "fibre_z".
std::vector<std::size_t> component_places(const std::vector<std::string>& labels) {
  if (labels.size() != 3) return {};
  std::vector<std::size_t> places;
  for (const char letter : {'x', 'y', 'z'}) {
    const auto found = std::ranges::find_if(
        labels, [&](const std::string& label) { return lowercase(label).ends_with(letter); });
    if (found == labels.end()) return {};
    places.push_back(found - labels.begin());
  }
  return places;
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
    const auto places = component_places(axes[axis].labels);
    if (!std::ranges::is_sorted(places)) return picked(array, axis, places);
  }
  return array;
}

}  // namespace adhex::formats
