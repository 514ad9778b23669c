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
  std::string cluster;  ///< The id that the backup names, if any.
  /// For a backup that names neither a cluster nor a life, or an earlier life that `holds_life`.
  bool assume_ours = false;
  std::uint64_t id = 0;     ///< Random.
  Hash sum;                 ///< Of the backup's records.
  bool holds_life = false;  ///< The node has pieces or set-aside records of the backup's life.
  /// By its command's clock, in microseconds. It only breaks ties between lines with equal saves.
  std::int64_t given_at = 0;
  /// False once the command that gave the order has ended. It does not block.
  std::function<bool()> is_wanted = [] { return true; };
  ADHEX_FIELDS(seed, backup, cluster, assume_ours, id, sum, holds_life, given_at)
};

/// What the node that has an order knows.
struct Scene {
  NodeName self;
  const Origin& origin;
  const Reports& reports;
  bool is_keeper = false;
  std::vector<NodeName> unaware;  ///< Of the node's generation: see unaware_keepers().

  const Report& own() const { return reports.at(self); }
  /// Those without which the records do not restart.
  std::vector<NodeName> keepers() const;
  /// That keeper's; null if it is silent, or an impostor answers in its name.
  const Report* report_of(const NodeName& keeper) const;
  /// All that the order knows of, and so may drop.
  Saves saves(const Override& order) const;
};

/// Throws a Failure if what has been heard speaks against the order.
void check(const Override& order, const Scene& scene);
/// Likewise for who has not been heard, once all were asked. `closes`: this node can close the
/// old generation, and so needs nobody's word that it is over.
void check_silence(const Override& order, const Scene& scene, bool closes);

/// Its line is later than any that the reports show.
Launch launch_of(const Override& order, const Scene& scene, std::int64_t next_generation);

}  // namespace adhex::etcd
