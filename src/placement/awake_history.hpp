// When the blocks of recent jobs were awake. A job with the same grid, blocks and stimuli, such as
// the next of a researcher's own loop, is placed by that. It is lost with the leader.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "protocol/awake.hpp"

namespace adhex::placement {

class AwakeHistory {
 public:
  void remember(const std::string& user, const Job& job, Awake awake);
  /// That of the user's last such job.
  std::optional<Awake> expect(const std::string& user, const Job& job) const;

 private:
  struct Entry {
    Hash likeness;
    Awake awake;
  };
  std::deque<Entry> entries_;  ///< The newest first.
};

}  // namespace adhex::placement
