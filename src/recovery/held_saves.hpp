// Looks for the pieces of the saves that jobs have gone back behind. A job whose pieces have all
// returned goes on from there, in a new epoch. It never mixes the items of two saves.
#pragma once

#include <map>

#include "control/local_services.hpp"
#include "recovery/epochs.hpp"

namespace adhex::recovery {

class HeldSaves {
 public:
  HeldSaves(Host& host, control::LocalServices& services, queues::JobTable& job_table,
            Epochs& epochs);

 private:
  struct Search {
    std::pair<Epoch, std::uint32_t> save;
    std::size_t next = 0;  ///< A look begins with the item that the last one missed.
    bool looking = false;
    int returns = 0;
  };
  void tick();
  /// Goes on until `left` more items have been found, or one has not.
  void look(JobId id, std::size_t left);
  /// Null unless the job still holds the save that is looked for.
  placement::LiveJob* holder(JobId id);

  Host& host_;
  control::LocalServices& services_;
  queues::JobTable& job_table_;
  Epochs& epochs_;
  std::map<JobId, Search> searches_;
  Lifetime lifetime_;
};

}  // namespace adhex::recovery
