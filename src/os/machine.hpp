// What this machine has, and which machine it is.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>

#include "os/address.hpp"

namespace adhex::os {

/// The cores that this process may use, within its affinity and its cgroup's quota.
int usable_cores();
/// Whether its cgroup limits its processor time.
bool has_core_quota();

/// The bytes of memory that this process may use, within its cgroup's limit and `ulimit`'s, if it
/// computes on so many threads.
std::uint64_t usable_memory(int threads);

/// The part of that which jobs may plan with. The rest is for messages, pieces on their way to the
/// disk, etcd and the system. `allowed` is a further limit on the whole.
inline std::uint64_t memory_for_jobs(int threads, std::uint64_t allowed = UINT64_MAX) {
  return std::min(usable_memory(threads), allowed) / 5 * 4;
}

/// Different between hosts, even clones of one image. It changes with the host's name and
/// addresses, so it is only a proposal for a MachineName.
/// `own` is the address at which others reach this node.
std::string machine_identity(const Address& own);

/// Evidence that this is the same machine as before, whatever its addresses and data disk are by
/// now. It is never 0. Two machines must differ in it, so in doubt one machine may too.
std::uint64_t hardware_identity();

/// Likewise, but of what a clone does not get with a machine's disk and settings, which include its
/// hardware addresses.
std::uint64_t instance_identity();

/// Equal for folders that draw on the same room, and only for those. 0 if that can't be told.
std::uint64_t volume_identity(const std::filesystem::path& folder);

}  // namespace adhex::os
