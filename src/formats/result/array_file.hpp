// A new array file of doubles. In every format that is a header and then plain values, so the
// header is written first, and threads fill in the values.
#pragma once

#include <filesystem>
#include <string>

#include "formats/result/canvas.hpp"
#include "formats/result_folder.hpp"

namespace adhex::formats {

/// ".npy"
std::string extension(ArrayFormat format);

/// Makes the file of the array `name` in `folder`, with its geometry where the format keeps one.
/// One with three axes is streamed, and others take stores: see Canvas::streamed_to.
Canvas create_array_file(const std::filesystem::path& folder, const std::string& name,
                         const Frame& frame, ArrayFormat format);

/// ITK reads NaN as 0. So a NIfTI array of one component that has any gets a companion
/// "has_NAME.nii", which is 1 where the array has a value.
void write_value_mask(const std::filesystem::path& folder, const std::string& name,
                      const Frame& frame, const Canvas& canvas);

}  // namespace adhex::formats
