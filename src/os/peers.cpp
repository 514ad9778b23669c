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

/// No Channel has this number.
constexpr std::uint8_t address_stream = 255;

Site site_in(std::string_view text) {
  const std::size_t end = std::min(text.find('\n'), text.size());
  return {std::string(text.substr(0, end)),
          std::string(text.substr(std::min(end + 1, text.size())))};
}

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

Peers::Peers(asio::io_context& io, const TlsContext& tls, std::string address, Duration patience)
    : io_(io), tls_(tls), name_(tls.holder().name), site_{std::move(address)}, patience_(patience) {
  close_idle_links();
}

void Peers::close_idle_links() {
  open_links_.sweep();
  sweep_timer_.expires_after(OpenLinks<Link>::sweep_period);
  sweep_timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) close_idle_links();
  });
}

void Peers::listen(Channel channel, Host::Listener listener) {
  listeners_[channel] = std::move(listener);
}

void Peers::learn_address(const NodeName& node, const std::string& address) {
  Peer& peer = peers_[node];
  if (peer.bound) return;
  if (!address.empty()) peer.address = address;  // A forgotten node's record may have none.
  if (!namesake_ || namesake_->end->node != node) return;
  peer.link = namesake_->link;
  peer.end = namesake_->end;
}

void Peers::bind_name(const NodeName& node, const std::optional<Site>& site) {
  Peer& peer = peers_[node];
  const bool is_back = !std::exchange(peer.bound, site) && site;
  if (site) peer.address = site->address;
  peer.stand_in.reset();
  // A link that outlived an outage may be dead at its far end, or wait seconds to send again.
  const auto link = peer.link.lock();
  if (is_back && link && peer.heard && monotonic_now() - *peer.heard > patience_ / 3)
    link->close(Unreachable("it is from before the node was down"));
  const auto end = peer.end.lock();
  if (!end || name_of(*end) == node) return;
  end->known_as.clear();
  peer.link.reset();
}

void Peers::keep_link(const NodeName& node, bool open) {
  if (node == name_) return;
  Peer& peer = peers_[node];
  if (const auto link = peer.link.lock()) return link->keep();
  if (open && !peer.address.empty() && !std::exchange(peer.dialling, true)) dial(node);
}

NodeName Peers::name_of(const End& end) const {
  const Peer& peer = peers_.at(end.node);
  const bool is_twin =
      peer.bound && end.site && !end.site->address.empty() && end.site->differs_from(*peer.bound);
  return is_twin ? twin_name(end.node, end.site->address) : end.node;
}

std::optional<Duration> Peers::last_heard(const NodeName& node) const {
  if (node == name_) return monotonic_now();
  const auto peer = peers_.find(node);
  return peer == peers_.end() ? std::nullopt : peer->second.spoke;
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
  if (channel == Channel::records && peer.stand_in)
    return send(*peer.stand_in, channel, std::move(message));
  Message framed{{Kind::Type::message, static_cast<std::uint8_t>(channel)}, std::move(message)};
  if (namesake_ && namesake_->end->node == to) {
    namesake_->link->send(std::move(framed));
  } else if (const auto link = peer.link.lock()) {
    // The address has led to a twin. Dialling again would too, so the node must call.
    if (const auto end = peer.end.lock(); end && to == end->node && name_of(*end) != to) return;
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
  timer->async_wait(
      [this, timer, node, address = peer.address](std::error_code) { look_up(node, address); });
}

/// Each has a thread of its own, since a name that nobody answers for takes many seconds.
void Peers::look_up(const NodeName& node, const std::string& address) {
  try {
    lookups_[node] = std::async(std::launch::async, [this, node, address] {
      asio::post(io_, [this, node, found = resolved(address)] {
        lookups_.erase(node);
        connect(node, found);
      });
    });
  } catch (const std::system_error& error) {
    spdlog::debug("cannot look up {}: {}", address, error.what());
    connect(node, std::nullopt);
  }
}

void Peers::connect(const NodeName& node, const std::optional<Address>& resolved) {
  Peer& peer = peers_[node];
  peer.dialling = peer.worked = false;
  peer.next_dial = monotonic_now() + between_dials;
  const auto admit = [node](Link& /*link*/, const Holder& found) {
    if (found.name != without_twin_mark(node))
      fail("{} answered at the address of {}", found.name, node);
  };
  try {
    if (resolved && peer.link.expired()) {
      const auto link =
          std::make_shared<Link>(io_, tls_, start_connecting(*resolved), Side::dialler, admit);
      link->start();
      const auto end = greet(without_twin_mark(node), *link);
      end->dialled = true;
      peer.end = end;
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

std::shared_ptr<Peers::End> Peers::greet(const NodeName& node, Link& link) {
  peers_.try_emplace(node);
  const auto end = std::make_shared<End>(End{node});
  tune_connection(link.socket(), patience_);
  open_links_.add(link.weak_from_this());
  link.hand_to({
      .deliver =
          [this, end, &link](const Message& message) {
            const bool is_address = message.kind.stream == address_stream;
            if (is_address) end->site = site_in(message.bytes.view());
            hear(end, link, !is_address);
            if (!is_address) receive(end, link, Channel{message.kind.stream}, message.bytes);
          },
      .heard = [this, end, &link](std::uint64_t /*bytes*/) { hear(end, link, true); },
      .closed = [this, end, &link](const Failure& why) { lost(name_of(*end), link, why); },
  });
  link.send(
      {{Kind::Type::message, address_stream}, Bytes::copy(site_.address + '\n' + site_.machine)});
  return end;
}

/// A link is sent on only once it has carried something: the other end may yet find that it dialled
/// the wrong node.
void Peers::hear(const std::shared_ptr<End>& end, Link& link, bool speaks) {
  if (!end->site) return;
  const NodeName name = name_of(*end);
  Peer& peer = peers_[name];
  peer.heard = monotonic_now();
  if (speaks) peer.spoke = peer.heard;
  peer.refused.reset();
  peer.worked = true;
  peer.stand_in.reset();
  if (std::exchange(end->known_as, name) == name || loses_tie(*end, peer)) return;
  peer.link = link.weak_from_this();
  peer.end = end;
}

/// Two nodes that have dialled each other at once both send on the link that the first by name
/// dialled. On two links, each acknowledgement would be a packet of its own. No link is given
/// up for silence within `patience_`, so a second one within that time replaces none.
bool Peers::loses_tie(const End& end, const Peer& peer) const {
  const auto other = peer.end.lock();
  return other && !peer.link.expired() && other->dialled != end.dialled &&
         other->dialled == (name_ < end.node) && other->known_as == end.known_as &&
         std::chrono::abs(other->opened - end.opened) < patience_ && !is_namesake(end);
}

bool Peers::is_namesake(const End& end) const {
  const Peer& peer = peers_.at(end.node);
  const auto other = peer.end.lock();
  return !peer.bound && end.site && other && other->site && end.site->differs_from(*other->site);
}

/// Keepers must find one that has moved, though no leader can give it its name until they have.
void Peers::receive(const std::shared_ptr<End>& end, Link& link, Channel channel,
                    const Bytes& message) {
  const NodeName from = name_of(*end);
  if (channel != Channel::records) return deliver(from, channel, message);
  if (from == end->node) {
    if (is_namesake(*end)) namesake_ = Namesake{end, link.shared_from_this()};
    deliver(from, channel, message);
    return namesake_.reset();
  }
  Peer& holder = peers_[end->node];
  if (holder.heard && monotonic_now() - *holder.heard < patience_)
    return deliver(from, channel, message);
  holder.stand_in = from;
  deliver(end->node, channel, message);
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
