// The recordings of the beats that a fit also starts with their sites inside: see fit/starts.hpp.
#pragma once

#include <list>

#include "setup/cutters/beats.hpp"

namespace adhex::setup {

/// Clears BeatSpec::inside if one of those spheres touches no tissue.
void drop_idle_inside_start(BeatSpec& beat, const ForEachBlock& blocks);

void cut_inside_starts(const JobFile& file, const std::list<BeatCutter>& beats, const Block& block);

}  // namespace adhex::setup
