// A beat's traces as a chart.
#pragma once

#include <string>

#include "formats/result/assemble.hpp"

namespace adhex::formats {

/// Some of the receivers, one above the other, each over its recording if there is one.
std::string trace_figure(const Result& result, int beat, const Canvas& simulated);

}  // namespace adhex::formats
