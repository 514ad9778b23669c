#include "driver/job_state.hpp"

#include "base/codec.hpp"

namespace adhex::driver {

Bytes encode_state(const JobState& state) { return encode(state); }

JobState decode_state(const Bytes& bytes) {
  return bytes.empty() ? JobState{} : decode<JobState>(bytes);
}

}  // namespace adhex::driver
