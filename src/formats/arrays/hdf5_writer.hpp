// Keeps an array from memory in a file, where .npy can't hold what describes it.
#pragma once

#include <filesystem>

#include "formats/arrays/conventions.hpp"

namespace adhex::formats {

/// Holds a coordinate's name, since that of a dataset can't have every character.
inline constexpr const char* saved_name_attribute = "adhex_name";

/// A new file, from which read_hdf5() gives the same array. `metadata` is what decoded() made it
/// of.
void write_hdf5(const std::filesystem::path& path, const Array& array, const Metadata& metadata);

}  // namespace adhex::formats
