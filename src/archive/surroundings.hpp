// The parts of the leader that archiving works with.
#pragma once

#include "control/local_services.hpp"
#include "protocol/archive.hpp"
#include "recovery/epochs.hpp"

namespace adhex::archive {

struct Surroundings {
  Host& host;
  const membership::MemberTable& members;
  queues::JobTable& job_table;
  recovery::Epochs& epochs;
  control::LocalServices& services;
  Callback changed;  ///< A job that was held back may start.

  /// Null once the job has ended.
  placement::LiveJob* find_live(JobId id) const {
    const auto found = job_table.live().find(id);
    return found == job_table.live().end() ? nullptr : &found->second;
  }
};

/// Before a job that misses a piece looks in the archive. Holders that only restart are back by
/// then.
inline constexpr Duration wait_for_holders = std::chrono::seconds(10);

inline bool misses_a_piece(const placement::LiveJob& live) {
  return live.standing.lack != Lack::none || live.troubles.awaits_input;
}

inline std::pair<Epoch, std::uint32_t> last_save_of(const placement::LiveJob& live) {
  if (!live.progress) return {};
  return {live.progress->epoch, live.progress->save};
}

}  // namespace adhex::archive
