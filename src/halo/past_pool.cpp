#include "halo/past_pool.hpp"

#include <algorithm>
#include <utility>

namespace adhex::halo {

void PastPool::reserve(std::size_t bytes) {
  const std::size_t size = bytes / sizeof(Room);
  if (size == 0) return;
  unused_ = {chunks_.emplace_back(std::make_unique_for_overwrite<Room[]>(size)).get(), size};
  groups_ += size;
}

/// It grows by an eighth, so that little is unused and a round seldom asks for memory.
double* PastPool::take_new(std::size_t groups) {
  free_.resize(std::max(free_.size(), groups + 1));
  if (unused_.size() < groups) reserve(groups * (1 + groups_ / groups / 8) * sizeof(Room));
  return std::bit_cast<double*>(std::exchange(unused_, unused_.subspan(groups)).data());
}

}  // namespace adhex::halo
