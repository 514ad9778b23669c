// The parts of the leader that archiving works with.
#pragma once

#include "protocol/archive.hpp"
#include "recovery/epochs.hpp"

namespace adhex::archive {

struct Surroundings {
  Host& host;
  const membership::MemberTable& members;
  queues::JobTable& job_table;
  recovery::Epochs& epochs;
  Callback changed;  ///< A job that was held back may start.

  /// Null once the job has ended.
  placement::LiveJob* find_live(JobId id) const {
    const auto found = job_table.live().find(id);
    return found == job_table.live().end() ? nullptr : &found->second;
  }
};

}  // namespace adhex::archive
