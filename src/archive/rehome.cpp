#include "archive/rehome.hpp"

#include <algorithm>

namespace adhex::archive {

Rehoming::Rehoming(State state, JobId job, std::vector<NodeName> nodes, std::uint64_t nonce,
                   Epoch used)
    : state_(std::move(state)), job_(job), nodes_(std::move(nodes)), nonce_(nonce), used_(used) {
  ADHEX_CHECK(!nodes_.empty());
  for (const ItemId& item : items_of(state_))
    epochs_.try_emplace(item.epoch, used + epochs_.size() + 1);
  if (auto* outcome = std::get_if<Outcome>(&state_)) {
    rehome(outcome->manifest);
    return;
  }
  auto& progress = std::get<Progress>(state_);
  rehome(progress.manifest);
  for (SavedBeats& beats : progress.left_over) rehome(beats.manifest);
  progress.holds_last = false;
}

ItemId Rehoming::renamed(ItemId item) const {
  item.job = job_;
  item.epoch = epochs_.at(item.epoch);
  return item;
}

Epoch Rehoming::last_epoch() const { return used_ + std::max<Epoch>(epochs_.size(), 1); }

/// A placement keeps its length, which says how many teams there were. Each node gets a run of
/// blocks.
void Rehoming::rehome(Manifest& manifest) const {
  for (ItemId& item : manifest.items) item = renamed(item);
  for (const auto& [epoch, old] : std::exchange(manifest.placements, {})) {
    if (!epochs_.contains(epoch)) continue;
    Placement& placement = manifest.placements[epochs_.at(epoch)] = {nodes_, {}, nonce_};
    const std::size_t blocks = old.node_of_block.size();
    for (std::size_t block = 0; block < blocks; ++block)
      placement.node_of_block.push_back(static_cast<std::uint32_t>(block * nodes_.size() / blocks));
  }
  for (const auto& [epoch, beat] : std::exchange(manifest.first_beats, {})) {
    if (epochs_.contains(epoch)) manifest.first_beats[epochs_.at(epoch)] = beat;
  }
}

}  // namespace adhex::archive
