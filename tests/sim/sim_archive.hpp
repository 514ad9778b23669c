// An archive that several simulated clusters can share, and that can fail.
#pragma once

#include <map>

#include "protocol/archive.hpp"
#include "sim/sim_host.hpp"

namespace adhex::sim {

/// It outlives the clusters. Its faults may be changed at any time.
struct SimArchive {
  using Objects = std::map<std::string, Bytes>;
  std::map<std::string, Objects> folders;  ///< By the job's key.

  Duration delay{20'000};  ///< An operation takes up to twice this long.
  double failing = 0;      ///< The share of operations that fail. A put may leave half an object.
  double late = 0;  ///< The share that time out, and take effect later, even after their host died.
  bool hangs = false;
  bool is_read_only = false;
  std::uint64_t capacity = UINT64_MAX;
  /// While it is set, removals are answered, and take effect only when the test runs them.
  std::optional<std::vector<Callback>> held_removals;
  /// Runs after each change of its objects.
  Callback changed = [] {};

  std::uint64_t size() const;
  /// For NodeSettings. The archive must outlive `world`.
  OpenArchive opener(World& world, Host& host);
};

}  // namespace adhex::sim
