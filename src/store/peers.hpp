// Calls between stores, over messages that may be lost.
//
// No request is sent again on a timeout, since it may only be slow. The caller polls instead, and
// repeats just the calls that the peer says it is not working on. Silence is counted in unanswered
// polls, not in seconds, so a node that was paused does not blame its peers on waking.
#pragma once

#include <map>
#include <set>

#include "protocol/ring.hpp"
#include "store/requests.hpp"

namespace adhex::store {

class Peers {
 public:
  using Respond = std::function<void(Reply)>;
  using Handler = std::function<void(const NodeName& from, const Request&, Respond)>;
  Peers(Host& host, const Ring& ring, Handler handler);

  /// `done` runs later, with nothing if the peer fell silent. A node may call itself.
  template <class R>
  void call(const NodeName& to, R request,
            std::type_identity_t<std::function<void(std::optional<typename R::Reply>)>> done) {
    start(to, std::move(request), [done = std::move(done)](std::optional<Reply> reply) {
      auto* expected = reply ? std::get_if<typename R::Reply>(&*reply) : nullptr;
      done(expected ? std::optional(std::move(*expected)) : std::nullopt);
    });
  }

  /// Whether calls to the node failed lately, with no reply from it since.
  bool is_silent(const NodeName& node) const;
  /// The same, if they failed after `time`.
  bool fell_silent_after(const NodeName& node, Duration time) const;
  /// Whether it has left a poll unanswered, so that calls to it may be about to fail.
  bool misses_polls(const NodeName& node) const;
  /// Finds out whether it is silent, unless that would open a new path.
  void probe(const NodeName& node);

 private:
  struct Message;
  struct Call {
    Request request;
    std::function<void(std::optional<Reply>)> done;
    std::uint64_t sent_at_tick = 0;
    int repeats = 0;
  };
  struct Peer {
    std::map<std::uint64_t, Call> calls;
    std::uint64_t tick = 0;
    bool ticking = false;
    int ticks_unanswered = 0;
    int ticks_without_progress = 0;
    std::optional<Duration> fell_silent;
  };

  void start(const NodeName& to, Request request, std::function<void(std::optional<Reply>)> done);
  void send(const NodeName& to, Message message);
  void receive(const NodeName& from, Message message);
  void serve(const NodeName& from, std::uint64_t number, const Request& request);
  void end_call(const NodeName& from, std::uint64_t number, Reply reply);
  void repeat_calls(const NodeName& to, std::uint64_t tick,
                    const std::vector<std::uint64_t>& calls);
  void keep_ticking(const NodeName& name);
  void tick(const NodeName& name);
  bool awaits_path(const NodeName& name) const;
  bool has_failed(const NodeName& name, const Peer& peer) const;

  Host& host_;
  const Ring& ring_;
  Handler handler_;
  std::uint64_t next_call_;
  std::map<NodeName, Peer> peers_;
  std::set<std::pair<NodeName, std::uint64_t>> serving_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
