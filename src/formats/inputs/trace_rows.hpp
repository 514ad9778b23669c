// Turns a recording into a row for each receiver, by all that the two say of themselves.
#pragma once

#include <vector>

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"
#include "grid/grid.hpp"

namespace adhex::formats {

/// What a job says of its receivers.
struct ListedReceivers {
  std::vector<Point> positions;
  std::vector<NameList> columns;  ///< The further columns of their table, if they have one.
  bool is_turned = false;         ///< Whether the positions were given in LPS.
};

std::vector<std::string> as_names(const std::vector<double>& numbers);

/// What may name the rows (axis 0) or the columns (axis 1) of a matrix.
std::vector<NameList> lists_along(const Array& array, std::size_t axis);

/// Whether that axis of a matrix has headings or labels.
bool has_names_along(const Array& array, std::size_t axis);

/// With a row for each receiver, in their order. An array of another shape is left as it is.
ArrayPtr rows_of_receivers(const ArrayPtr& array, const ListedReceivers& receivers);

/// Doubts those rows of a recording if they may be in an order that the receivers once had.
void weigh_order(const Array& rows, const Reporter& reporter);

/// The receivers that a flag in their table leaves out. Refuses weights there, since traces have
/// none.
std::vector<std::size_t> flagged_receivers(const ListedReceivers& receivers,
                                           const Reporter& reporter);

}  // namespace adhex::formats
