// A coarse cell is tissue if any of the job's near it is. So a coarse grid closes a narrow cut in
// the mask, and its fronts cross where the job's do not.
#pragma once

#include <optional>

#include "formats/inputs/field.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Whether a coarse element takes in tissue that is not connected within a few more around it.
bool closes_a_cut(const Grid& grid, const Index& stride, const std::optional<Field>& mask);

}  // namespace adhex::setup
