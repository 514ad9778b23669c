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

/// Of more recorded points, a predicted map rests on a random part.
inline constexpr std::uint64_t most_kriged_points = 1 << 18;

/// A point's turn in a random order, and the last turn of a point in that part.
inline std::uint64_t kriging_turn(std::uint64_t point) { return mix(point + 1); }
std::uint64_t last_kriging_turn(const model::Beat& beat);

/// Those of such a recording that its file lists or a predicted map rests on, by their numbers.
/// Times count from Beat::clock. No other point's time is read.
std::vector<model::Residual> residuals_of(const Result& result, int beat, model::Output kind,
                                          const Canvases& canvases, int threads);

/// That file's text. A map with over most_electrodes pixels lists only those that were set aside.
std::string residuals_csv(const Result& result, int beat, model::Output kind,
                          const std::vector<model::Residual>& residuals);

/// Whether the beat is a fit's, and has a map of which a part was held out, and that is wanted.
bool holds_out_of_map(const Result& result, int beat);

void note_lost_points(Result& result, int beat, const PieceLost& lost);

/// Writes 1 at that map's held-out cells, and 0 at all others.
void paint_held_out(const Result& result, int beat, const Canvas& canvas, int threads);

}  // namespace adhex::formats
