#include "queues/room.hpp"

#include <algorithm>

#include "base/sizes.hpp"
#include "protocol/limits.hpp"

namespace adhex::queues {
namespace {

constexpr std::uint64_t reserved_jobs = limits::kept_jobs / 4;
constexpr std::uint64_t reserved_bytes = limits::kept_bytes / 4;
/// The reserve has this much for each of forty users.
constexpr std::uint64_t few_jobs = 1000;
constexpr std::uint64_t few_bytes = 6 * limits::mebibyte;
static_assert(few_bytes >= limits::job_bytes);

}  // namespace

void Room::count(const control::JobRecord& record, int sign) {
  for (Use* use : {&all_, &users_[record.summary.user]}) {
    use->jobs += sign;
    use->bytes += sign * record.bytes;
    if (!has_ended(record.summary.state)) use->unfinished += sign;
  }
}

void Room::check(const std::string& user, std::uint64_t bytes) const {
  if (bytes > limits::job_bytes) {
    bad_input("the job takes {} bytes without its arrays, and the limit is {}; use fewer blocks",
              bytes, limits::job_bytes);
  }
  const Use own = users_.contains(user) ? users_.at(user) : Use();
  if (own.unfinished >= limits::unfinished_jobs_per_user) {
    fail("{} has {} unfinished jobs, which is the limit", user, own.unfinished);
  }
  const bool is_crowded = all_.jobs >= limits::kept_jobs - reserved_jobs ||
                          all_.bytes + bytes > limits::kept_bytes - reserved_bytes;
  if (!is_crowded) return;
  if (own.jobs >= few_jobs || own.bytes + bytes > few_bytes) {
    fail(
        "the cluster's records are full, but for a part that is kept for users with up to {} jobs "
        "in {}. {} has {} in {}; remove some results",
        few_jobs, format_bytes(few_bytes), user, own.jobs, format_bytes(own.bytes));
  }
  if (all_.jobs >= limits::kept_jobs || !has_reserve_for(bytes)) {
    fail("the cluster's records are full, with {} jobs in {}; remove some results", all_.jobs,
         format_bytes(all_.bytes));
  }
}

/// A result can be larger than its job was, and so take a user's records past the limit.
bool Room::has_reserve_for(std::uint64_t bytes) const {
  std::uint64_t taken = 0;
  for (const auto& [user, use] : users_) taken += std::min(use.bytes, few_bytes);
  return all_.bytes + bytes <= limits::kept_bytes || taken + bytes <= reserved_bytes;
}

}  // namespace adhex::queues
