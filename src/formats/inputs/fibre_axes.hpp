// NIfTI does not say along which axes a vector's components lie. nibabel's users write the world's
// (RAS), ITK writes LPS, and FSL the voxels'. Real fibres run along the tissue's walls, which tells
// these apart where the image shows those walls.
#pragma once

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"

namespace adhex::formats {

/// Fibres that read along the world's axes. Where those are in doubt, it raises "orientation".
ArrayPtr along_world_axes(const ArrayPtr& fibres, const Reporter& reporter);

}  // namespace adhex::formats
