// The maps of a result's fitted fields and gradients.
#pragma once

#include "formats/report/map.hpp"

namespace adhex::formats {

/// Whether the result has conduction velocities.
bool has_velocities(const Canvases& canvases);

/// The velocities come first.
Maps field_maps(const Result& result, const Samples& samples, const Canvases& canvases);

}  // namespace adhex::formats
