#include "membership/packet_check.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "control/timing.hpp"
#include "protocol/crowd.hpp"

namespace adhex::membership {
namespace {

constexpr Duration probe_period = 500ms;
constexpr Duration calm_period = 3s;
/// So many in a row are not lost by chance.
constexpr int most_unanswered = 6;
constexpr std::uint64_t peers_in_a_crowd = 4;

}  // namespace

PacketCheck::PacketCheck(Host& host, const Records& records, const HeartbeatTree& tree,
                         Callback loses_long_packets)
    : host_(host),
      records_(records),
      tree_(tree),
      loses_long_packets_(std::move(loses_long_packets)),
      last_sent_(host.now()) {
  lifetime_.repeat(host, probe_period, [this] { tick(); });
}

void PacketCheck::receive(const control::Probe& probe) {
  if (probe.padding.empty()) return;
  unanswered_ = 0;
  tried_.clear();
}

/// With one peer alone, either might be at fault.
void PacketCheck::tick() {
  const auto heard = [this](const auto& peer) {
    return host_.last_heard(peer.first) > peer.second;
  };
  if (unanswered_ > most_unanswered && std::ranges::count_if(tried_, heard) > 1)
    loses_long_packets_();
  if (unanswered_ == 0 && host_.now() - last_sent_ < calm_period) return;
  const NodeName peer = choose_peer();
  if (peer.empty() || peer == host_.name()) return;
  last_sent_ = host_.now();
  tried_.try_emplace(peer, host_.now());
  unanswered_ = std::min(unanswered_, most_unanswered) + 1;
  for (const Bytes& bytes : {Bytes(), control::padding()})
    send(host_, peer, control::Probe{{}, {peer, host_.name()}, 0, bytes});
}

/// Members that are marked down count too, since a leader that is at fault marks all others down.
/// So do keepers that are no members yet, since it admits nobody.
NodeName PacketCheck::choose_peer() {
  const std::vector<control::TreeNode>& members = tree_.state().nodes();
  std::vector<NodeName> outsiders = records_.health().keepers;
  std::erase_if(outsiders, [this](const NodeName& name) { return tree_.state().find(name); });
  const std::size_t known = members.size() + outsiders.size();
  if (known < 3) return {};
  if (unanswered_ == 0 && tree_.uplink() != host_.name()) return tree_.uplink();
  // In a large cluster it keeps to a few, since each new one costs a link, and is slow at first.
  const std::uint64_t lot = host_.random();
  const std::size_t drawn =
      (crowd::is_large(known) ? mix(checksum(host_.name()).low + lot % peers_in_a_crowd) : lot) %
      known;
  return drawn < members.size() ? members[drawn].member.name : outsiders[drawn - members.size()];
}

}  // namespace adhex::membership
