// What a job can't do without on the disks. Checkpoints are no part of it: it then recomputes more.
#pragma once

#include <cstdint>

#include "protocol/job.hpp"

namespace adhex {

/// Of one copy. Neither is more than the job takes.
struct LastingBytes {
  std::uint64_t inputs = 0;
  std::uint64_t outputs = 0;  ///< Its result, or a fit's saved iteration if that is larger.
  ADHEX_FIELDS(inputs, outputs)
};

LastingBytes lasting_bytes(const Job& job);

}  // namespace adhex
