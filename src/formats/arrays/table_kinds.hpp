// A table is a list of points if its header names their columns, and otherwise a matrix.
#pragma once

#include <optional>

#include "formats/array.hpp"
#include "formats/arrays/dtype.hpp"
#include "formats/arrays/table.hpp"

namespace adhex::formats {

/// Nothing if no header among the first rows names the columns of points.
std::optional<Array> points_in(const Table& table);

/// Changes an array, and alike what it is read as for repolarisation times or durations.
Array in_each_reading(Array array, const std::function<Array(Array)>& change);

Array matrix_in(const Table& table);

/// For a table whose first row is known to be its only header.
Array matrix_under_header(const Table& table);

/// What all headings have in brackets is the unit, known or not. Brackets that differ are part of
/// the names, unless one holds a unit and the names differ without them.
void take_unit(const std::vector<std::string>& headings, Array& array);

inline Array matrix_of(std::vector<double> values, std::size_t width) {
  if (values.empty()) bad_input("it holds no row of numbers");
  const Shape shape{static_cast<std::int64_t>(values.size() / width),
                    static_cast<std::int64_t>(width)};
  return packed_array(Bytes::adopt(std::move(values)), "<f8", shape, Order::c);
}

}  // namespace adhex::formats
