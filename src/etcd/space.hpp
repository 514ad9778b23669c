// Keeps a member's database file small. All calls block, and throw a Failure if etcd fails them.
//
// Once one member's file passes the quota, etcd raises an alarm and refuses every write, on all
// members, until a client lowers the alarm. Old revisions can get it there; the records can't.
#pragma once

#include <cstdint>

#include "etcd/gateway.hpp"

namespace adhex::etcd {

inline constexpr std::int64_t quota_bytes = std::int64_t{8} << 30;

/// etcd reuses freed pages, so its file needs shrinking only after a large removal.
void shrink_if_wasteful(Gateway& gateway);

/// At an alarm, or close to one: drops the old revisions, shrinks the file, and lowers the alarm.
void relieve_quota(Gateway& gateway);

}  // namespace adhex::etcd
