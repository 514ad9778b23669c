// The maps of a beat's repolarisation times and durations, with any recorded map and its residuals.
#pragma once

#include "formats/report/map.hpp"

namespace adhex::formats {

/// None if the beat yields no such times.
Maps repolarisation_maps(const Result& result, const Samples& samples, int beat,
                         const Canvases& canvases);

}  // namespace adhex::formats
