// Sends inputs to many nodes at once, with a bound on the bytes that wait in memory.
#pragma once

#include <cstdint>
#include <vector>

#include "client/link.hpp"
#include "client/submission.hpp"

namespace adhex::client {

/// Returns the bytes sent, once all of `missing` are on two machines.
std::uint64_t upload(Link& link, const Submission& submission, const std::vector<Hash>& missing);

/// Sends those of a submitted job's inputs that are no longer on two machines.
void upload_again(Link& link, const Submission& submission);

}  // namespace adhex::client
