// What stands beside an array's values, and says where they are or whether they count: x(row, col),
// valid(n), weight(n). It is used or refused.
#pragma once

#include <optional>

#include "formats/inputs/reporter.hpp"
#include "formats/job_file.hpp"

namespace adhex::formats {

/// With NaN for each recorded value that a flag leaves out.
/// What only may be one is listed in its gaps.
Array without_flagged(Array array);

/// Raises "unknown-flags" for those columns or coordinates, if there are any.
void doubt_flags(const std::vector<std::string>& headings, const Reporter& reporter);

/// For a field that needs all its values.
void refuse_flagged(const Array& array);

/// Refuses weights that would make some recorded values count more than others. `advice` says
/// where they belong.
void refuse_side_weights(const Array& array, std::string_view advice);

/// Whether each of its values has a place, by coordinates that are no grid's.
bool is_scattered(const Array& map);

/// Such a map's times, which must be in ms, as rows of x, y, z, time and perhaps weight.
Array map_as_points(const Array& map, const GridSpec& grid);

/// Refuses a field with coordinates that would be passed over if it were laid on the grid.
void refuse_unused_places(const Array& field, int components, const GridSpec& grid);

}  // namespace adhex::formats
