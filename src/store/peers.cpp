#include "store/peers.hpp"

#include "base/codec.hpp"
#include "protocol/crowd.hpp"

namespace adhex::store {
namespace {

constexpr Duration tick_period = std::chrono::milliseconds(200);
constexpr int ticks_of_silence = 10;
/// For a peer whose bytes still arrive: its answers may be queued, or it may not hear us. And for
/// one whose path may be cold.
constexpr int ticks_of_chatter = 50;
/// For a peer that answers polls but finishes nothing, as with a hung disk.
constexpr int ticks_of_stall = 150;
/// For one call that never gets through while others do, as where long packets are lost.
constexpr int most_repeats = 100;
constexpr Duration silence_remembered = std::chrono::seconds(5);

struct Poll {
  std::vector<std::uint64_t> calls;
  ADHEX_FIELDS(calls)
};

/// Answers a Poll with those of its calls that are not being served.
struct NotServing {
  std::vector<std::uint64_t> calls;
  ADHEX_FIELDS(calls)
};

}  // namespace

struct Peers::Message {
  std::uint64_t number = 0;  ///< Of the call, or of the poll's tick.
  std::variant<Request, Reply, Poll, NotServing> body;
  ADHEX_FIELDS(number, body)
};

// Calls are numbered from a random start, so that a reply to an earlier incarnation matches none.
Peers::Peers(Host& host, const Ring& ring, Handler handler)
    : host_(host), ring_(ring), handler_(std::move(handler)), next_call_(host.random() >> 1) {
  host_.listen(Channel::store, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
    receive(from, decode<Message>(bytes));
  }));
}

bool Peers::is_silent(const NodeName& node) const {
  return fell_silent_after(node, Duration::min());
}

bool Peers::fell_silent_after(const NodeName& node, Duration time) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() &&
         peer->second.fell_silent > std::max(time, host_.now() - silence_remembered);
}

bool Peers::misses_polls(const NodeName& node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && !peer->second.calls.empty() && peer->second.ticks_unanswered > 1 &&
         !awaits_path(node);
}

void Peers::probe(const NodeName& node) {
  if (peers_[node].calls.empty() && !awaits_path(node))
    call(node, Ask{.life = ring_.view().life}, [](const auto& /*reply*/) {});
}

void Peers::start(const NodeName& to, Request request,
                  std::function<void(std::optional<Reply>)> done) {
  Peer& peer = peers_[to];
  if (peer.calls.empty()) peer.ticks_unanswered = peer.ticks_without_progress = 0;
  const std::uint64_t number = next_call_++;
  peer.calls[number] = {request, std::move(done), peer.tick};
  send(to, {number, std::move(request)});
  keep_ticking(to);
}

void Peers::send(const NodeName& to, Message message) {
  if (to != host_.name()) return host_.send(to, Channel::store, encode(message));
  host_.after({}, lifetime_.bind([this, message = std::move(message)]() mutable {
    receive(host_.name(), std::move(message));
  }));
}

void Peers::receive(const NodeName& from, Message message) {
  const auto answer_poll = [&](Poll& poll) {
    std::erase_if(poll.calls, [&](std::uint64_t call) { return serving_.contains({from, call}); });
    send(from, {message.number, NotServing{std::move(poll.calls)}});
  };
  std::visit(Overloaded{[&](Request& request) { serve(from, message.number, request); },
                        [&](Reply& reply) { end_call(from, message.number, std::move(reply)); },
                        answer_poll,
                        [&](NotServing& idle) { repeat_calls(from, message.number, idle.calls); }},
             message.body);
}

void Peers::serve(const NodeName& from, std::uint64_t number, const Request& request) {
  if (std::holds_alternative<Read>(request)) {  // An Offer of ours may be moving.
    peers_[from].ticks_unanswered = peers_[from].ticks_without_progress = 0;
  }
  if (!serving_.emplace(from, number).second) return;
  // Its answers to our polls may be queued behind many more of these.
  if (const auto* offer = std::get_if<Offer>(&request); offer != nullptr && offer->enclosed)
    peers_[from].ticks_unanswered = 0;
  handler_(from, request, [this, from, number](Reply reply) {
    serving_.erase({from, number});
    send(from, {number, std::move(reply)});
  });
}

void Peers::end_call(const NodeName& from, std::uint64_t number, Reply reply) {
  Peer& peer = peers_[from];
  peer.ticks_unanswered = peer.ticks_without_progress = 0;
  peer.fell_silent.reset();
  if (const auto call = peer.calls.extract(number)) call.mapped().done(std::move(reply));
}

void Peers::repeat_calls(const NodeName& to, std::uint64_t tick,
                         const std::vector<std::uint64_t>& calls) {
  Peer& peer = peers_[to];
  peer.ticks_unanswered = 0;
  for (const std::uint64_t number : calls) {
    const auto call = peer.calls.find(number);
    if (call == peer.calls.end() || call->second.sent_at_tick >= tick) continue;
    if (++call->second.repeats > most_repeats) {
      peer.calls.extract(call).mapped().done(std::nullopt);
      continue;
    }
    call->second.sent_at_tick = peer.tick;
    send(to, {number, call->second.request});
  }
}

void Peers::keep_ticking(const NodeName& name) {
  if (std::exchange(peers_[name].ticking, true)) return;
  host_.after(tick_period, lifetime_.bind([this, name] { tick(name); }));
}

/// Giving up on it would send the call to others, whose paths are as cold.
bool Peers::awaits_path(const NodeName& name) const {
  return crowd::is_long_unheard(host_, name, ring_.size()) && ring_.answers(name);
}

bool Peers::has_failed(const NodeName& name, const Peer& peer) const {
  if (name != host_.name() && host_.absence(name) == Absence::dead) return true;
  const auto heard = host_.last_heard(name);
  const bool chatters = heard && host_.now() - *heard < ticks_of_silence * tick_period;
  return peer.ticks_unanswered >
             (chatters || awaits_path(name) ? ticks_of_chatter : ticks_of_silence) ||
         peer.ticks_without_progress > ticks_of_stall;
}

void Peers::tick(const NodeName& name) {
  Peer& peer = peers_[name];
  peer.ticking = false;
  ++peer.tick;
  ++peer.ticks_unanswered;
  ++peer.ticks_without_progress;
  if (peer.calls.empty()) return;
  if (has_failed(name, peer)) {
    peer.fell_silent = host_.now();
    for (auto& [number, call] : std::exchange(peer.calls, {})) call.done(std::nullopt);
    return;
  }
  Poll poll;
  for (const auto& [number, call] : peer.calls) poll.calls.push_back(number);
  send(name, {peer.tick, std::move(poll)});
  keep_ticking(name);
}

}  // namespace adhex::store
