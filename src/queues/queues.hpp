// Who may use a queue follows from its name alone: see protocol/job_calls.hpp.
#pragma once

#include <string>
#include <string_view>

#include "protocol/host.hpp"

namespace adhex::queues {

bool may_use(const User& user, std::string_view queue);

/// The full name of the queue that a request means. Throws a bad-input Failure if it is malformed
/// or not the user's.
std::string resolve_queue(const User& user, const std::string& asked);

}  // namespace adhex::queues
