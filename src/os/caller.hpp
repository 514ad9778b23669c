// Blocking calls from a client to the Services of a cluster's nodes.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "os/config.hpp"
#include "os/socket.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

class Interrupted : public Failure {
 public:
  Interrupted() : Failure(FailureKind::other, "interrupted") {}
};

/// Any number of threads may call at once. Each call has a connection to itself, kept for reuse.
class Caller {
 public:
  /// Calls as the file's researcher, or as the user "operator" if the file has the authority's key.
  /// A waiting call asks `interrupted` every 50 ms, on its own thread.
  explicit Caller(const ClusterConfig& cluster, std::function<bool()> interrupted = {});
  ~Caller();

  /// The reply of the node at `address`. Throws its handler's Failure, Interrupted, or Unreachable
  /// if the connection breaks, no byte moves for `timeout`, or the node is another cluster's.
  /// Versions that don't match give a plain Failure. `greeting` is the timeout until a new
  /// connection's node has said hello, which takes it no work.
  Bytes call(const std::string& address, Service service, const Bytes& request, Duration timeout,
             std::optional<Duration> greeting = {});

  const User& user() const;

 private:
  class Pool;
  std::unique_ptr<Pool> pool_;
};

}  // namespace adhex::os
