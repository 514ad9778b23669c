// Looks for the pieces of the saves that jobs have gone back behind: the furthest, and the one that
// is shown. A job whose pieces have all returned goes on from there, in a new epoch. It never mixes
// the items of two saves.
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
  enum class Which : std::uint8_t { held, shown };
  using Key = std::pair<JobId, Which>;
  struct Search {
    std::pair<Epoch, std::uint32_t> save;
    std::size_t next = 0;  ///< A look begins with the item that the last one missed.
    bool looking = false;
    int returns = 0;
  };
  void tick();
  /// Goes on until `left` more items have been found, or one has not.
  void look(const Key& key, std::size_t left);
  /// Null unless the job has gone back behind it.
  const Progress* save_of(const Key& key) const;

  Host& host_;
  control::LocalServices& services_;
  queues::JobTable& job_table_;
  Epochs& epochs_;
  std::map<Key, Search> searches_;
  Lifetime lifetime_;
};

}  // namespace adhex::recovery
