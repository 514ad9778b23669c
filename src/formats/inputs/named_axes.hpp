// What the names and coordinates of an array's axes say, as xarray and netCDF give them.
#pragma once

#include "formats/job_file.hpp"

namespace adhex::formats {

/// With its axes as x, y, z and the components, if any is named x, y or z. Coordinates that are
/// lengths make it an image.
Array with_axes_as_xyz(Array array, int components, const GridSpec& grid);

bool has_time_axis(const Array& array);

/// With a column for each time, if an axis is named for it. Times that are not `step` apart are
/// refused. `key` is where a job gives that.
ArrayPtr with_time_last(Array array, std::optional<double> step, std::string_view key);

}  // namespace adhex::formats
