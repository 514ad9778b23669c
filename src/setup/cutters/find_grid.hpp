// The grid that a job means. What [grid] leaves out comes from the job's arrays, the mask first.
#pragma once

#include "formats/inputs/field.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

Grid find_grid(const JobFile& file, ArrayShelf& shelf);

}  // namespace adhex::setup
