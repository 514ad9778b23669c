// An operator's word to found a generation on one node alone, and when it is refused.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "etcd/replica.hpp"

namespace adhex::etcd {

struct Override {
  Seed seed = Seed::doubtful_copy;
  Roster backup;
  std::string cluster;          ///< The id that the backup names, if any.
  bool assume_ours = false;     ///< For a backup that names neither a cluster nor a life.
  std::int64_t generation = 0;  ///< The guard's own: the least that the new one may be.
  std::uint64_t id = 0;         ///< Random.
  Hash sum;                     ///< Of the backup's records.
  /// False once the command that gave the order has ended. It does not block.
  std::function<bool()> is_wanted = [] { return true; };
  ADHEX_FIELDS(seed, backup, cluster, assume_ours, id, sum)
};

/// `reports` are those that the node `self` has.
std::optional<Failure> refusal_of(const Override& order, const NodeName& self, bool is_keeper,
                                  const Origin& origin, const Reports& reports);

}  // namespace adhex::etcd
