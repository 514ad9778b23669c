// The stimuli that are not pinned, as sources (see model/sources.hpp): which they are, where they
// begin, and how far a fit may move them.
#pragma once

#include <list>

#include "formats/inputs/beats.hpp"

namespace adhex::formats {

/// Makes each stimulus of the beat that is not pinned smooth.
void make_sources(BeatSpec& beat, const Grid& grid, bool masked);

/// Adds the sites of the beat's recording that no given stimulus stands for. `points` are a sample
/// of its fitted times.
void add_found_sites(BeatSpec& beat, const std::vector<TimedPoint>& points, const JobFile& file,
                     ArrayShelf& shelf, const model::Problem& problem, Notes& notes);

/// Once a fit has its beats and its clocks.
void settle_sources(const JobFile& file, ArrayShelf& shelf, const std::list<BeatCutter>& beats,
                    Job& job, Notes& notes);

}  // namespace adhex::formats
