#include "sweep/ghost_cache.hpp"

#include <algorithm>
#include <utility>

#include "base/planted.hpp"

namespace adhex::sweep {

void GhostCache::resume(const Sweep& sweep, int round) {
  if (std::exchange(sweep_, sweep) != sweep) round = 0;
  close();
  for (Reader& reader : readers_) reader = {};
  while (!stretches_.empty() && stretches_.rbegin()->first >= round) drop_last();
  if (stretches_.empty()) return;
  int& end = stretches_.rbegin()->second.end;
  end = std::min(end, round);
}

void GhostCache::set_room(std::uint64_t bytes) {
  room_ = bytes;
  while (bytes_ > room_) drop_last();
}

void GhostCache::drop_last() {
  close();
  for (Reader& reader : readers_) reader = {};
  bytes_ -= stretches_.extract(std::prev(stretches_.end())).mapped().bytes;
}

/// A stretch that finds no more room ends with its last whole round.
bool GhostCache::take_room(std::uint64_t bytes) {
  if (open_ == nullptr || bytes > room_ - bytes_) {
    close();
    return false;
  }
  open_->bytes += bytes;
  bytes_ += bytes;
  return true;
}

void GhostCache::open(int round) {
  if (!stretches_.empty() && stretches_.rbegin()->first == stretches_.rbegin()->second.end)
    drop_last();
  open_ = &(stretches_[round] = {round});
}

void GhostCache::follow(std::size_t link, const halo::Stream& past) {
  readers_.resize(std::max(readers_.size(), link + 1));
  if (take_room(2 * sizeof(Log) + past.bytes())) open_->links[link] = {past.copy()};
}

void GhostCache::keep(std::size_t link, const halo::Message& message,
                      std::span<const halo::Part> parts) {
  if (open_ == nullptr || !open_->links.contains(link)) return;
  const std::size_t size = message.values.size() + message.signals.size() + parts.size_bytes();
  if (!take_room(3 * sizeof(Entry) + size)) return;
  Entry entry{open_->end, message, {parts.begin(), parts.end()}};
  // Slices would keep the whole packet alive.
  entry.message.values = Bytes::copy(message.values.view());
  plant_flip_at("flip-in-cached-ghosts", entry.message.values.data());
  entry.message.signals = Bytes::copy(message.signals.view());
  open_->links.at(link).entries.push_back(std::move(entry));
}

void GhostCache::end_round() {
  if (open_ != nullptr) ++open_->end;
}

std::vector<Rounds> GhostCache::held(std::size_t link) const {
  std::vector<Rounds> held;
  for (const auto& [first, stretch] : stretches_) {
    if (!stretch.links.contains(link) || first == stretch.end) continue;
    if (held.empty() || held.back().end != first) held.push_back({first});
    held.back().end = stretch.end;
  }
  return held;
}

std::optional<GhostCache::Replay> GhostCache::replay(std::size_t link, int round) {
  const Log& log = std::prev(stretches_.upper_bound(round))->second.links.at(link);
  const auto wanted = std::ranges::lower_bound(log.entries, round, {}, &Entry::round);
  if (wanted == log.entries.end() || wanted->round != round) return std::nullopt;
  const auto last = static_cast<std::size_t>(wanted - log.entries.begin());
  Reader& reader = readers_[link];
  if (reader.log != &log || reader.next > last) {
    reader.log = &log;
    reader.next = 0;
    reader.stream = log.past.copy();
  }
  for (; reader.next < last; ++reader.next) {
    halo::Message message = log.entries[reader.next].message;
    reader.stream.decode(message, log.entries[reader.next].parts);
  }
  return Replay{log.entries[reader.next++].message, reader.stream};
}

}  // namespace adhex::sweep
