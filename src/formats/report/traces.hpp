// A beat's traces or signals as a chart.
#pragma once

#include <string>

#include "formats/result/assemble.hpp"
#include "model/observables/observable.hpp"

namespace adhex::formats {

/// Some of the receivers or leads, one above the other, each over its recording if there is one.
std::string trace_figure(const Result& result, int beat, const model::Observable& of,
                         const Canvas& simulated);

}  // namespace adhex::formats
