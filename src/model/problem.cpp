#include "model/problem.hpp"

#include "base/hash.hpp"

namespace adhex::model {

bool is_held_out(const Beat& beat, std::uint64_t place) {
  return beat.held_out > 0 && (seeded_uniform(0x401d, place) + 1) / 2 < beat.held_out;
}

}  // namespace adhex::model
