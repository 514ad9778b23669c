// A fit's recorded points beside its result: their residuals, and the part that each played.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "formats/result/assemble.hpp"

namespace adhex::formats {

/// Those whose recordings are points with a time each.
inline constexpr std::array timed_outputs{model::Output::times, model::Output::repolarisation};

std::string residuals_name(int beat, model::Output kind);

/// Null unless the beat is a fit's, and has such a recording that can be listed.
const fit::Findings* findings_of(const Result& result, int beat, model::Output kind);

/// Those of that recording that are `wanted`, by their numbers. Times count from Beat::clock.
std::vector<model::Residual> residuals_of(
    const Result& result, int beat, model::Output kind, const Canvases& canvases, int threads,
    const std::function<bool(const model::Residual&)>& wanted);

/// That file's text, if the beat is a fit's and has such a recording. A map with over
/// most_electrodes pixels lists only those that were set aside.
std::optional<std::string> residuals_csv(const Result& result, int beat, model::Output kind,
                                         const Canvases& canvases, int threads);

/// Whether the beat is a fit's, and has a map of which a part was held out.
bool holds_out_of_map(const Result& result, int beat);

void note_lost_points(Result& result, int beat, const PieceLost& lost);

/// Writes 1 at that map's held-out cells. The canvas must hold zeros.
void paint_held_out(const Result& result, int beat, const Canvas& canvas, int threads);

}  // namespace adhex::formats
