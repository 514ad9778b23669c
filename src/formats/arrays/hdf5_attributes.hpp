// A dataset's attributes and dimension scales. conventions.hpp has what they mean.
#pragma once

#include <optional>
#include <string>

#include "formats/array.hpp"
#include "formats/arrays/hdf5.hpp"

namespace adhex::formats {

/// Empty if there is none.
std::string text_attribute(const Hdf5Id& object, const char* name);

/// What unwritten values read as, if the writer chose it.
std::optional<double> chosen_fill(const Hdf5Id& dataset);

/// With the dataset's marks for no value, its scale and offset, its unit, and its axes or geometry.
Array with_attributes(Array array, const Hdf5Id& dataset);

}  // namespace adhex::formats
