// A job that an earlier release settled, as this one runs it: with the same inputs, blocks and
// steps, and with every cell computed, but in this release's arithmetic.
#pragma once

#include "protocol/job_calls.hpp"

namespace adhex {

/// Whether it was settled for earlier numerics, or for an earlier version of a built-in model.
bool is_outdated(const Job& job);

/// What its release chose where the job's file was silent.
jobs::Layout layout_of(const Job& job);

/// Any other job is returned as it is. Throws a refused Failure, with the cure, if this release
/// would take the job to mean something else.
Job upgraded(Job job);

}  // namespace adhex
