// Moves running jobs: off a node that drains or is slow, and onto nodes that have become free. A
// move is a new epoch, begun right after a save. It must pay for itself twice over, and
// each one makes the job's next wait longer, so that work does not flap.
#pragma once

#include <map>

#include "control/epochs.hpp"
#include "control/siting.hpp"

namespace adhex::control {

class Mover {
 public:
  Mover(Host& host, const Roster& roster, JobBook& book, Epochs& epochs, const Siting& siting);

 private:
  struct Habit {
    Duration since{};       ///< Every look after this was in favour of a move.
    double done_since = 0;  ///< The job's fraction_done then.
    int moves = 0;
    Duration moved_at{};
    Epoch epoch = 0;  ///< That its last move began.
  };
  void tick();
  /// Looks at the next few jobs, and returns how many blocks they have.
  int look_around();
  void look_at(LiveJob& live, const Occupancy& occupancy);
  std::optional<Plan> better_site(const LiveJob& live, const Occupancy& others) const;
  /// Takes one look's predicted gain, and says whether to move now.
  bool is_convinced(const LiveJob& live, double gain);
  std::string cause_of(const LiveJob& live, const Plan& plan) const;

  Host& host_;
  const Roster& roster_;
  JobBook& book_;
  Epochs& epochs_;
  const Siting& siting_;
  std::map<JobId, Habit> habits_;
  JobId last_looked_at_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::control
