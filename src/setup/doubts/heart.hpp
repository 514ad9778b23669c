// The doubts of a cardiac job that show before it runs.
#pragma once

#include "protocol/job.hpp"
#include "setup/doubts/survey.hpp"

namespace adhex::setup {

/// Raises them, and notes those that are accepted. `job` is whole but for what this returns.
Appraisal appraise_heart(const JobFile& file, const Job& job, const std::list<BeatCutter>& beats,
                         const Survey& survey, Notes& notes);

}  // namespace adhex::setup
