// Keeps an array from memory in a file, where .npy can't hold what describes it.
#pragma once

#include <filesystem>

#include "formats/array.hpp"

namespace adhex::formats {

/// A new file, from which read_hdf5() gives the same values, unit and axes.
void write_hdf5(const std::filesystem::path& path, const Array& array);

}  // namespace adhex::formats
