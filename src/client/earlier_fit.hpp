// An unfinished fit that an earlier release has left in an archive. Its folder has another name
// than this release gives the job, so it is found by the job that is stored with its inputs.
//
// The fit goes on as that stored job, upgraded, as it would on a lasting cluster. That job has a
// folder of its own, so what mixes two releases never lies under the name of an undisturbed run.
#pragma once

#include <filesystem>

#include "client/submission.hpp"

namespace adhex::client {

/// The archive may have this fit, and starting afresh would drop its iterations unasked.
class UntakenFit : public Failure {
 public:
  using Failure::Failure;
};

/// If the archive has such a fit of the same keys and arrays, makes that the submission's job.
/// Gives the key of the earlier release's folder, or an empty one if there is none.
/// A folder that is refused for good is passed over, with one of the `notes`.
/// Throws UntakenFit if it has only one that may be the same, or one that this release can't run.
std::string take_up_earlier_fit(const std::filesystem::path& location, Submission& submission,
                                const Patience& patience, std::vector<std::string>& notes);

}  // namespace adhex::client
