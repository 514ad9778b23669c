// The maps of a beat's activation, with its sources and its recording.
#pragma once

#include "formats/report/map.hpp"

namespace adhex::formats {

/// A paced region has one mark, near its middle.
std::vector<Mark> source_marks(const Result& result, const Samples& samples, int beat);

/// Those of one of the beat's inputs that have a weight, in the user's order.
std::vector<model::Electrode> electrodes_of(const Result& result, int beat,
                                            const std::string& input, int threads);
Mark::Role role_of(const Result& result, int beat, const std::optional<fit::Findings>& found,
                   const model::Electrode& electrode);

/// Times are on the recording's clock. The first map is the simulated one.
Maps time_maps(const Result& result, const Samples& samples, int beat, const Canvas& activation,
               int threads);

/// The front's own speed, from the slope of the times. It is too high where fronts meet.
Map speed_map(const Samples& samples, const Canvas& activation);

/// A fit's best guess at the recorded beat, with the marks of `like`, and its intervals' widths.
Maps predicted_maps(const Samples& samples, int beat, const Canvases& canvases, const Map& like);

/// Of a prediction, from the ends of its times' intervals.
Map interval_map(const Samples& samples, const Canvas& low, const Canvas& high);

}  // namespace adhex::formats
