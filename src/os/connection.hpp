// A client's connection to one node. Only call() waits, so several can be set up at once.
#pragma once

#include <poll.h>

#include <functional>
#include <future>
#include <optional>
#include <string>

#include "os/socket.hpp"
#include "os/wire.hpp"

namespace adhex::os {

class Interrupted : public Failure {
 public:
  Interrupted() : Failure(FailureKind::other, "interrupted") {}
};

class Connection {
 public:
  static constexpr std::chrono::milliseconds between_checks{50};

  /// `ip` is that of the address's host, or will be. `tls` must outlive the connection.
  Connection(const TlsContext& tls, std::string address, std::shared_future<std::string> ip);

  const std::string& address() const { return address_; }
  /// The node's, once it has greeted.
  const NodeName& name() const { return name_; }

  /// Goes on as far as it can, and returns whether the node has said hello.
  bool greet();
  /// What greet() waits for. It has no descriptor until the host is found.
  pollfd awaited() const { return {socket_ ? socket_.get() : -1, events_, 0}; }

  /// A node says nothing unasked, so anything to read means that it has closed the connection.
  bool is_stale() const { return wait_for(POLLIN, {}); }

  /// Once it is greeted. Throws Unreachable if no byte moves for `timeout`.
  Bytes call(Message request, Duration timeout, const std::function<bool()>& interrupted);

 private:
  bool wait_for(short events, std::chrono::milliseconds patience) const;
  /// Returns whether there is more to do without waiting.
  bool turn(std::optional<Bytes>& reply);

  const TlsContext& tls_;
  std::string address_;
  NodeName name_;
  std::shared_future<std::string> ip_;
  Descriptor socket_;
  std::optional<Wire> wire_;
  short events_ = POLLIN;
};

}  // namespace adhex::os
