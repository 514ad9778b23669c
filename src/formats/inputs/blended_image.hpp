// A smooth image between its voxels. A lead field acts through its slope, so the steps that
// Image::read() leaves at the voxels' faces would each add a spike to the signal.
#pragma once

#include "formats/inputs/image.hpp"

namespace adhex::formats {

/// Interpolates trilinearly, and is NaN outside the image. Voxels with NaN or 0, as are written
/// outside an organ, continue their neighbours' slope, and so do those beyond the image's edge.
double blended_value(const Image& image, const Point& position);

}  // namespace adhex::formats
