#include "driver/handover.hpp"

#include <algorithm>
#include <set>

namespace adhex::driver {
namespace {

bool can_go_on(const sweep::Survivor& survivor, const sweep::Mark& saved) {
  const sweep::Mark& mark = survivor.mark;
  const bool same_beat = sweep::beat_at(mark.place) == sweep::beat_at(saved.place) &&
                         mark.parameters == saved.parameters && mark.beats == saved.beats;
  // In reverse, one at the saved step may still lack the exchange that the save came after.
  return same_beat && mark.place > saved.place && survivor.floor <= saved.place;
}

/// Returns whether any was dropped.
bool drop_those_without_companions(std::vector<sweep::Survivor>& survivors) {
  std::set<std::uint32_t> kept;
  for (const sweep::Survivor& survivor : survivors) kept.insert(survivor.block);
  const auto is_kept = [&](std::uint32_t block) { return kept.contains(block); };
  return std::erase_if(survivors, [&](const sweep::Survivor& survivor) {
           return !std::ranges::all_of(survivor.companions, is_kept);
         }) > 0;
}

}  // namespace

Handover choose_handover(std::vector<sweep::Survivor> survivors, const sweep::Mark& saved) {
  std::erase_if(survivors, [&](const auto& survivor) { return !can_go_on(survivor, saved); });
  while (drop_those_without_companions(survivors)) {
  }
  Handover handover;
  for (const sweep::Survivor& survivor : survivors) {
    const std::uint64_t place = survivor.mark.place;
    handover.slowest = handover.kept.empty() ? place : std::min(handover.slowest, place);
    handover.fastest = std::max(handover.fastest, place);
    handover.kept.push_back(survivor.block);
  }
  std::ranges::sort(handover.kept);
  return handover;
}

}  // namespace adhex::driver
