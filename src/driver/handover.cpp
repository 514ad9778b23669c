#include "driver/handover.hpp"

#include <algorithm>

namespace adhex::driver {

Handover choose_handover(const std::vector<sweep::Survivor>& survivors, const sweep::Mark& saved) {
  Handover handover;
  for (const auto& [block, mark, floor] : survivors) {
    const bool same_beat = sweep::beat_at(mark.place) == sweep::beat_at(saved.place) &&
                           mark.parameters == saved.parameters && mark.beats == saved.beats;
    // In reverse, one at the saved step may still lack the exchange that the save came after.
    if (!same_beat || mark.place <= saved.place || floor > saved.place) continue;
    handover.slowest = handover.kept.empty() ? mark.place : std::min(handover.slowest, mark.place);
    handover.fastest = std::max(handover.fastest, mark.place);
    handover.kept.push_back(block);
  }
  std::ranges::sort(handover.kept);
  return handover;
}

}  // namespace adhex::driver
