// Serves Service::jobs on every node, by passing each call on to whichever node leads. It never
// answers from what it knows itself, which may be stale.
#pragma once

#include <map>

#include "control/timing.hpp"
#include "membership/joiner.hpp"
#include "protocol/job_calls.hpp"

namespace adhex::node {

class CallForwarder {
 public:
  CallForwarder(Host& host, const membership::Joiner& joiner, const Records& records);

  /// Throws a Failure for a malformed request. Otherwise `reply` runs once, within a few seconds
  /// plus the request's patience, and the time to send a large one.
  void ask(const User& user, const Bytes& request, Host::Reply reply);
  void receive(const control::Answer& answer);
  /// Passes every open call on to a new leader.
  void repeat_all();
  /// Why this node could not lead, for those who ask in vain.
  void set_obstacle(const std::string& obstacle) { obstacle_ = obstacle; }

 private:
  struct Open {
    control::Call call;
    Host::Reply reply;
    Duration deadline;
    control::Backoff sending{500ms, 2s};
  };
  void pursue(std::uint64_t id);
  void pass_on(Open& open);
  Bytes unavailable() const;

  Host& host_;
  const membership::Joiner& joiner_;
  const Records& records_;
  Duration started_;
  std::map<std::uint64_t, Open> open_;
  std::map<std::string, std::size_t> open_of_user_;
  std::string obstacle_;
  bool leader_is_silent_ = false;  ///< A call has run out, and none has been answered since.
  Lifetime lifetime_;
};

}  // namespace adhex::node
