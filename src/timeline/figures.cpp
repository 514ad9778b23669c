#include "timeline/figures.hpp"

#include <algorithm>

namespace adhex::timeline {

void add_wait(Awaited& awaited, std::uint32_t node, double seconds) {
  auto found = std::ranges::find(awaited, node, &Awaited::value_type::first);
  if (found == awaited.end()) found = awaited.insert(found, {node, 0});
  found->second += static_cast<float>(seconds);
}

Awaited longest_waits(Awaited awaited, std::size_t most) {
  std::ranges::stable_sort(awaited, std::greater(), &Awaited::value_type::second);
  awaited.resize(std::min(awaited.size(), most));
  return awaited;
}

}  // namespace adhex::timeline
