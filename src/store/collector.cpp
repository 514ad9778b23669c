#include "store/collector.hpp"

#include <algorithm>

#include "protocol/piece_calls.hpp"

namespace adhex::store {
namespace {

constexpr std::size_t most_reviewed = 1024;
constexpr Duration shortest_interval = std::chrono::seconds(2);
constexpr Duration longest_interval = std::chrono::seconds(120);

}  // namespace

bool Collector::is_idle(const LocalCopies::Entry& input) const {
  return host_.now() - input.wanted_at >= input_grace;
}

Holdings Collector::review() {
  const Duration now = host_.now();
  Holdings holdings{.ticket = host_.random()};
  const auto take = [now](LocalCopies::Entry& entry) {
    if (now < entry.review_due) return false;
    entry.review_due =
        now + std::clamp((now - entry.wanted_at) / 4, shortest_interval, longest_interval);
    return true;
  };
  items_.begin();
  items_.walk([&](const PieceId& id, LocalCopies::Entry& entry) {
    if (take(entry) && (holdings.items.empty() || holdings.items.back() != id.item))
      holdings.items.push_back(id.item);
    return holdings.items.size() < most_reviewed;
  });
  inputs_.begin();
  inputs_.walk([&](const PieceId& id, LocalCopies::Entry& entry) {
    if (is_idle(entry) && take(entry)) holdings.inputs.push_back(id.content);
    return holdings.inputs.size() < most_reviewed;
  });
  std::erase_if(input_tickets_, [&](const auto& old) { return now - old.second >= input_grace; });
  if (!holdings.inputs.empty()) input_tickets_[holdings.ticket] = now;
  return holdings;
}

void Collector::collect(const Holdings& garbage) {
  for (const ItemId& item : garbage.items) remove_items(item, item, {}, 0);
  const auto asked = input_tickets_.extract(garbage.ticket);
  if (!asked) return;
  for (const Hash& content : garbage.inputs) {
    // A job that the leader had not yet heard of may have wanted it since the review.
    const LocalCopies::Entry* entry = local_.find({.content = content});
    if (entry != nullptr && entry->wanted_at + input_grace <= asked.mapped()) {
      local_.remove({.content = content});
    }
  }
}

void Collector::keep_only(JobId job, Epoch epoch, std::uint32_t save,
                          const std::vector<ItemId>& keep, Epoch spared) {
  const std::string after_every_name = "~";
  remove_items({.job = job}, {job, epoch, save, after_every_name}, {keep.begin(), keep.end()},
               spared);
}

void Collector::remove_items(const ItemId& first, const ItemId& last, const std::set<ItemId>& keep,
                             Epoch spared) {
  const LocalCopies::Entries& entries = local_.entries();
  auto next = entries.lower_bound({.item = first});
  while (next != entries.end() && !next->first.is_input() && next->first.item <= last) {
    const PieceId id = (next++)->first;
    if (!keep.contains(id.item) && !id.item.is_spared(spared)) local_.remove(id);
  }
}

}  // namespace adhex::store
