// A beat's traces or signals as a chart.
#pragma once

#include <string>

#include "formats/result/assemble.hpp"
#include "model/observables/observable.hpp"

namespace adhex::formats {

/// Some of the receivers, one above the other, each over its recording if there is one.
std::string trace_figure(const Result& result, int beat, const Canvas& simulated);

/// The same of the leads, as an ECG is printed, and with their intervals if `canvases` has any.
std::string signal_figure(const Result& result, int beat, const Canvases& canvases);

}  // namespace adhex::formats
