// What a job can't do without on the disks. Checkpoints are no part of it: it then recomputes more.
#pragma once

#include <cstdint>
#include <functional>

#include "protocol/job.hpp"

namespace adhex {

/// Of one copy. Neither is more than the job takes.
struct LastingBytes {
  std::uint64_t inputs = 0;
  std::uint64_t outputs = 0;  ///< Its result, or a fit's saved iteration if that is larger.
  ADHEX_FIELDS(inputs, outputs)
};

LastingBytes lasting_bytes(const Job& job);
/// What a fit takes beyond its `outputs` while it searches again beside its first result.
std::uint64_t second_search_bytes(const Job& job);
/// Its frames, with room for the beat's own saves, which can't be given up for them. 0 without
/// frames.
std::uint64_t movie_bytes(const Job& job);

/// Of the pieces for which `counts` says so: those of one content are stored once. Masks and lists
/// may take more.
std::uint64_t input_bytes(const Job& job, const std::function<bool(const Hash&)>& counts);

}  // namespace adhex
