// A finished job's inputs, from the pieces that its cluster keeps.
#pragma once

#include "formats/result_folder.hpp"

namespace adhex::formats {

/// Writes a new folder with each input as the job used it, on its grid, and with the job's keys.
void write_stored_inputs(const std::filesystem::path& folder, const Result& result,
                         ArrayFormat format, int threads);

}  // namespace adhex::formats
