// Checks etcd's write-ahead log while its member runs. etcd itself reads the log only when it
// starts, so damage would otherwise show at the next power cut, when other disks may fail too.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace adhex::etcd {

/// Describes the first entry that fails its checksum or can't be read, in a member's folder.
std::optional<std::string> find_damage_in_log(const std::filesystem::path& member);

}  // namespace adhex::etcd
