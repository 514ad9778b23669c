#include "os/peers.hpp"

#include <spdlog/spdlog.h>
#include <asio/post.hpp>

#include "os/socket.hpp"

namespace adhex::os {
namespace {

constexpr std::chrono::milliseconds between_dials(50);
/// A node takes longer than this to start again.
constexpr std::chrono::milliseconds refusal_holds(500);

/// Past this, a name server that doesn't answer would have us keep messages without end.
constexpr std::size_t most_waiting = 4096;

std::optional<Address> resolved(const std::string& address) {
  try {
    const Address parsed = Address::parse(address);
    return Address{resolve(parsed.host), parsed.port};
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());
    return std::nullopt;
  }
}

}  // namespace

Duration monotonic_now() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

Peers::Peers(asio::io_context& io, const TlsContext& tls, Duration patience)
    : io_(io), tls_(tls), name_(tls.holder().name), patience_(patience), resolvers_(2) {}

void Peers::listen(Channel channel, Host::Listener listener) {
  listeners_[channel] = std::move(listener);
}

void Peers::learn_address(const NodeName& node, const std::string& address) {
  peers_[node].address = address;
}

std::optional<Duration> Peers::last_heard(const NodeName& node) const {
  if (node == name_) return monotonic_now();
  const auto peer = peers_.find(node);
  return peer == peers_.end() ? std::nullopt : peer->second.heard;
}

Absence Peers::absence(const NodeName& node) const {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return Absence::cut_off;
  const Peer& peer = found->second;
  if (peer.refused && monotonic_now() - *peer.refused < refusal_holds) return Absence::dead;
  const auto link = peer.link.lock();
  return link && is_acknowledged(link->socket()) ? Absence::paused : Absence::cut_off;
}

void Peers::send(const NodeName& to, Channel channel, Bytes message) {
  if (to == name_) {
    return asio::post(io_, [this, channel, message] { deliver(name_, channel, message); });
  }
  if (message.size() > largest_message) {
    return spdlog::error("dropped a message of {} bytes to {}: too large", message.size(), to);
  }
  Peer& peer = peers_[to];
  Message framed{{Kind::Type::message, static_cast<std::uint8_t>(channel)}, std::move(message)};
  if (const auto link = peer.link.lock()) {
    if (!link->send(std::move(framed))) spdlog::debug("dropped a message to {}: queue full", to);
  } else if (!peer.address.empty() && peer.waiting.size() < most_waiting) {
    peer.waiting.push_back(std::move(framed));
    if (!std::exchange(peer.dialling, true)) dial(to);
  }
}

void Peers::dial(const NodeName& node) {
  const Peer& peer = peers_[node];
  auto timer = std::make_shared<asio::steady_timer>(
      io_, std::chrono::steady_clock::time_point(peer.next_dial));
  timer->async_wait([this, timer, node, address = peer.address](std::error_code) {
    asio::post(resolvers_, [this, node, address] {
      asio::post(io_, [this, node, found = resolved(address)] { connect(node, found); });
    });
  });
}

void Peers::connect(const NodeName& node, const std::optional<Address>& resolved) {
  Peer& peer = peers_[node];
  peer.dialling = peer.worked = false;
  peer.next_dial = monotonic_now() + between_dials;
  const auto admit = [node](Link& /*link*/, const Holder& found) {
    if (found.name != node) fail("{} answered at the address of {}", found.name, node);
  };
  try {
    if (resolved && peer.link.expired()) {
      const auto link =
          std::make_shared<Link>(io_, tls_, start_connecting(*resolved), Side::dialler, admit);
      link->start();
      adopt(node, *link);
      peer.link = link;
    }
  } catch (const Failure& failure) {
    if (is_refusal(failure)) peer.refused = monotonic_now();
    spdlog::debug("cannot dial {}: {}", node, failure.what());
  }
  if (const auto link = peer.link.lock()) {
    for (Message& message : peer.waiting) link->send(std::move(message));
  }
  peer.waiting = {};
}

void Peers::adopt(const NodeName& node, Link& link) {
  Peer& peer = peers_[node];
  // Not before it has carried something: the other end may yet find that it dialled the wrong node.
  const auto heard = [&peer, &link, is_new = true](std::uint64_t /*bytes*/) mutable {
    peer.heard = monotonic_now();
    peer.refused.reset();
    peer.worked = true;
    if (std::exchange(is_new, false)) peer.link = link.weak_from_this();
  };
  tune_connection(link.socket(), patience_);
  link.hand_to({
      .deliver =
          [this, node](const Message& message) {
            deliver(node, Channel{message.kind.stream}, message.bytes);
          },
      .heard = heard,
      .closed = [this, node, &link](const Failure& why) { lost(node, link, why); },
  });
}

void Peers::deliver(const NodeName& from, Channel channel, const Bytes& message) {
  const auto listener = listeners_.find(channel);
  try {
    if (listener != listeners_.end() && listener->second) listener->second(from, message);
  } catch (const Failure& failure) {
    spdlog::warn("dropped a message from {}: {}", from, failure.what());
  }
}

void Peers::lost(const NodeName& node, const Link& link, const Failure& why) {
  Peer& peer = peers_[node];
  if (peer.link.lock().get() == &link) peer.link.reset();
  if (is_refusal(why)) peer.refused = monotonic_now();
  // One dial tells whether the process has died.
  const bool broke = peer.worked && peer.link.expired() &&
                     monotonic_now() - peer.heard.value_or(Duration()) < patience_;
  if (broke && !peer.address.empty() && !std::exchange(peer.dialling, true)) dial(node);
  // A silent node is the failure detector's to report. Any other cause needs the operator, once.
  const bool needs_operator =
      !is_unreachable(why) && std::exchange(peer.complaint, why.what()) != why.what();
  spdlog::log(needs_operator ? spdlog::level::warn : spdlog::level::debug, "lost a link to {}: {}",
              node, why.what());
}

}  // namespace adhex::os
