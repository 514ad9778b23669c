// The stimuli that are not pinned, as sources (see model/sources.hpp), and where a fit starts them.
#pragma once

#include "setup/cutters/cutting.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

inline constexpr double found_duration = 2;  ///< ms, of a site that is found in a recording.

/// Along the axes that have several cells.
double widest_spacing(const Grid& grid);

StimulusSpec found_source(const JobFile& file, const BeatSpec& beat, const Grid& grid,
                          const TimedPoint& site, double radius, double amplitude);

/// Gives the beat the sites that the fit which the job continues found in the same recording.
/// Returns whether there are any.
bool take_sites_found_earlier(JobFile& file, std::size_t beat, ArrayShelf& shelf,
                              const model::Problem& problem);

/// Makes each stimulus of the beat that is not pinned smooth.
void make_sources(BeatSpec& beat, const Grid& grid, bool masked);

/// Whether place_sources() has anything to do for the beat.
bool has_sources_to_place(const JobFile& file, const BeatSpec& beat);

/// Adds the recording's sites that no given stimulus stands for, if the beat asks for that, fences
/// them all, and moves out of the grid each source whose front may enter. `points` sample its
/// fitted times.
void place_sources(JobFile& file, std::size_t beat, std::vector<TimedPoint> points,
                   ArrayShelf& shelf, const model::Problem& problem,
                   const std::optional<Field>& mask, Notes& notes);

/// A sphere of a few cells may lose a quarter of its charge as it becomes a source, and then not
/// capture. This raises the source's amplitude by as much.
void keep_charge(model::Stimulus& source, const Grid& grid);

}  // namespace adhex::setup
