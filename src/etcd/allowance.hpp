// The part of a node's disk that its pieces leave to the records, so that etcd can always start
// again. Otherwise no result could be removed once results had filled the disks.
#pragma once

#include <cstdint>

#include "etcd/folder.hpp"

namespace adhex::etcd {

struct Allowance {
  std::uint64_t whole = 0;
  std::uint64_t unused = 0;  ///< What the members' files do not take just now.
};

/// Nothing for a node that has never kept the records. It blocks, and passes over disk errors.
Allowance allowance_of(const Folder& folder);

/// Gives a running member's database room to grow in, as etcd does only for its log. The member
/// then outlives a disk that another program fills. It blocks, and passes over disk errors.
void reserve_growth(const std::filesystem::path& member);

/// Removes the empty file that an ended member had ready for its log. On a full disk, that makes
/// the room to read the rest.
void drop_spare_log(const std::filesystem::path& member);
/// Does that, and on a disk that is short of room keeps the member's reader from making another.
void make_room_to_read(const std::filesystem::path& member);

}  // namespace adhex::etcd
