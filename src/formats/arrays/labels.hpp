// Text along an axis, in place of coordinates. It counts as a table's headings do.
#pragma once

#include "formats/array.hpp"

namespace adhex::formats {

/// For three labels that are not just x, y and z: none may name another's axis.
void refuse_misplaced_components(const std::vector<std::string>& labels);

/// None unless it is a matrix whose labels head points. Further coordinates are further columns.
std::vector<TableColumn> columns_of_points(const Array& array);

/// A vector's components come in the order x, y, z, and a matrix is read as a table whose columns
/// or rows have those names.
Array by_labels(Array array);

}  // namespace adhex::formats
