#include "protocol/crowd.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"

namespace adhex::crowd {
namespace {

constexpr Duration time_for_one_call = std::chrono::milliseconds(6);
constexpr std::size_t nodes_for_each_relay = 16;

}  // namespace

Duration time_for_calls(std::size_t nodes) {
  return static_cast<int>(std::max(nodes, few) - few) * time_for_one_call;
}

Duration draw_turn(Host& host, std::size_t nodes) {
  const Duration time = time_for_calls(nodes);
  return time == Duration{} ? time : Duration(host.random() % time.count());
}

Duration draw_long_pause(Host& host, std::size_t nodes) {
  return 2 * time_for_calls(nodes) + 4 * draw_turn(host, nodes);
}

Duration least_silence(Duration configured, std::size_t nodes) {
  const auto doublings = static_cast<int>(std::bit_width(nodes / 128));
  return configured * (2 + doublings) / 2;
}

bool is_long_unheard(const Host& host, const NodeName& peer, std::size_t nodes) {
  if (!is_large(nodes) || peer == host.name()) return false;
  const std::optional<Duration> heard = host.last_heard(peer);
  return !heard || host.now() - *heard > warming_period * 5 / 4;
}

bool may_be_cold(const Host& host, const NodeName& peer, std::size_t nodes) {
  return is_long_unheard(host, peer, nodes) && host.absence(peer) == Absence::cut_off;
}

std::vector<NodeName> relays_of(const NodeName& self, std::vector<NodeName> listed) {
  if (listed.size() <= few) return {};
  std::ranges::sort(listed);
  auto place = static_cast<std::size_t>(std::ranges::find(listed, self) - listed.begin());
  if (place == listed.size()) place += checksum(self).low % listed.size();
  if (place < nodes_for_each_relay) return {};
  const std::size_t usual = place / nodes_for_each_relay - 1;
  // Of the same level, and half a group away, since neighbours in the list often share a rack.
  return {listed[usual], listed[usual ^ (nodes_for_each_relay / 2)]};
}

}  // namespace adhex::crowd
