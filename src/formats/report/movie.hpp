// A beat's frames as a movie, on the planes and on the surface. A long one is thinned, so that the
// page stays within a few MB.
#pragma once

#include "formats/report/viewer.hpp"

namespace adhex::formats {

/// Empty if the beat has no frames. `prefix` comes before its name in the viewer.
std::string movie_figure(const Result& result, const Samples& samples, int beat,
                         const Canvases& canvases, Viewer& viewer, const std::string& prefix);

}  // namespace adhex::formats
