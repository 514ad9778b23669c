// Settles what a fit's job file leaves open, from the times that were recorded. That happens once,
// as the job is prepared, so a stored job keeps its objective.
#pragma once

#include <list>

#include "protocol/job.hpp"
#include "setup/cutters/beats.hpp"

namespace adhex::setup {

/// Once all blocks are cut, and `job` has its beats.
void settle_fit(const JobFile& file, const std::list<BeatCutter>& beats, Job& job, Notes& notes);

/// Refuses a fit in which fitted offsets would hide the level of a fitted field.
void require_level_of_durations(const JobFile& file, const Job& job);

}  // namespace adhex::setup
