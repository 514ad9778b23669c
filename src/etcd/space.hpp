// Keeps a member's database file small. All calls block, and throw a Failure if etcd fails them.
//
// Once one member's file passes the quota, etcd raises an alarm and refuses every write, on all
// members, until a client lowers the alarm. Old revisions can get it there; the records can't.
#pragma once

#include <chrono>
#include <cstdint>

#include "etcd/gateway.hpp"

namespace adhex::etcd {

inline constexpr std::int64_t quota_bytes = std::int64_t{8} << 30;

/// etcd reuses freed pages, so its file needs shrinking only after a large removal.
void shrink_if_wasteful(Gateway& gateway);

/// At an alarm, or close to one: drops the old revisions, shrinks the file, and lowers the alarm.
void relieve_quota(Gateway& gateway);

/// etcd drops old revisions by their number, whatever their size. This drops them by bytes too.
class History {
 public:
  using Clock = std::chrono::steady_clock;

  /// Call it often. It fails only if the member does not answer.
  void trim(Gateway& gateway);
  /// Takes what the member says of itself. Gives the revision before which all may go, or 0.
  std::int64_t note(std::int64_t revision, std::int64_t bytes_in_use, Clock::time_point now);

 private:
  struct Mark {
    std::int64_t revision = 0;
    std::int64_t bytes_in_use = 0;
    Clock::time_point at;
  };
  Mark mark_;
  std::int64_t bytes_in_use_ = 0;
  std::int64_t grown_ = 0;  ///< Since the mark.
};

}  // namespace adhex::etcd
