// What a table's headings say about the order of its columns. A column is moved only where its
// heading has one meaning, and headings that say nothing of an order leave the table as it is.
#pragma once

#include <string>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// With its columns as x, y and z, if the headings differ only in those letters or in 1, 2 and 3.
ArrayPtr in_order_of_axes(const ArrayPtr& array);

/// With a row for each of `names`, if those are its headings, and otherwise null. Refuses headings
/// that cast doubt on the columns' order without settling it.
ArrayPtr rows_by_name(const Array& array, const PointNames& names);

}  // namespace adhex::formats
