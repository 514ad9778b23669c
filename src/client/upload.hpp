// Sends inputs to many nodes at once, with a bound on the bytes that wait in memory.
#pragma once

#include <cstdint>
#include <vector>

#include "client/link.hpp"
#include "client/submission.hpp"

namespace adhex::client {

/// Returns the bytes sent, once all of `missing` are on two machines.
std::uint64_t upload(Link& link, const Submission& submission, const std::vector<Hash>& missing);

}  // namespace adhex::client
