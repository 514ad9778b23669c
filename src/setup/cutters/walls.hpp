// A resampled image and the tissue part a little at the walls. A cell whose own voxel has no value
// takes the nearest that has one.
#pragma once

#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// Fills in the `values` of the simulated cells of `box`. Gives the distances for the owned ones.
Spread borrow_at_walls(const Field& field, const Cells& cells, const Box& box, double reach,
                       Values& values);

/// To end a refusal of one of its values. Empty unless it is resampled.
std::string advice_on_images(const Field& field, double reach);

std::string note_on_borrowing(const Spread& distances);

}  // namespace adhex::setup
