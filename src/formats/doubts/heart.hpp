// The doubts of a cardiac job that show before it runs.
#pragma once

#include "formats/doubts/survey.hpp"
#include "protocol/job.hpp"

namespace adhex::formats {

/// Raises them, and notes those that are accepted. `job` is whole but for what this returns.
Appraisal appraise_heart(const JobFile& file, const Job& job, const std::list<BeatCutter>& beats,
                         const Survey& survey, Notes& notes);

}  // namespace adhex::formats
