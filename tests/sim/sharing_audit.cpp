#include "sim/sharing_audit.hpp"

#include <fmt/format.h>

#include "protocol/lasting_bytes.hpp"

namespace adhex::sim {

void SharingAudit::submit(JobId id, const Job& job) {
  std::set<Hash> seen;
  const auto is_new = [&](const Hash& content) { return seen.insert(content).second; };
  std::uint64_t needed = 0;
  for (const auto& [other, kept] : kept_)
    needed += input_bytes(kept, is_new) + running_.count(other) * lasting_bytes(kept).outputs;
  const std::uint64_t own = input_bytes(job, is_new);
  std::uint64_t disks = 0;
  for (const auto& [node, bytes] : disks_) disks += bytes;
  if (own > 0 && disks > 0 && !running_.empty() && 2 * (needed + own) > disks)
    violated_(fmt::format("job {}'s inputs took the room of a running job's result", id));
  kept_[id] = job;
}

/// Those that pass by then must halve in work each time, and the simulated jobs differ little.
void SharingAudit::start(JobId id) {
  constexpr int most_passes = 2;
  waits_.erase(id);
  for (auto& [waiting, wait] : waits_) {
    if (wait.found.empty() && ++wait.passes > most_passes)
      violated_(
          fmt::format("job {} passed job {}, after the jobs before that had ended", id, waiting));
  }
  running_.insert(id);
}

void SharingAudit::end(JobId id) {
  running_.erase(id);
  waits_.erase(id);
  for (auto& [waiting, wait] : waits_) wait.found.erase(id);
}

}  // namespace adhex::sim
