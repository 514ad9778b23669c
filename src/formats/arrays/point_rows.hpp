// Which rows of a table of points count: remarks and summaries do not.
// A row that may or may not count is refused.
#pragma once

#include <optional>
#include <vector>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/table.hpp"

namespace adhex::formats {

/// Those from `first_row` on, without blank ones, remarks, repeated headers and summaries.
std::vector<Row> rows_of_points(const Table& table, std::size_t first_row, const Columns& columns,
                                std::optional<std::size_t> name_column);

/// A line for each of those rows that has no position, and whose text is like no point's.
std::string notes_among(const std::vector<Row>& rows, const Columns& columns);

inline std::string_view cell_in(const Row& row, std::optional<std::size_t> column) {
  return column && *column < row.size() ? row[*column] : "";
}

}  // namespace adhex::formats
