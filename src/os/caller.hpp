// Blocking calls from a client to the Services of a cluster's nodes.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "os/config.hpp"
#include "os/race.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

/// Any number of threads may call at once. Each call has a connection to itself, which is kept for
/// all the process's callers that have the same credentials. A forked child needs a new Caller.
class Caller {
 public:
  /// Calls as the file's researcher, or as the user "operator" if the file has the authority's key.
  /// A waiting call asks `interrupted` every 50 ms, on its own thread.
  explicit Caller(const ClusterConfig& cluster, std::function<bool()> interrupted = {});

  /// The reply of the node at `address`. Throws its handler's Failure, Interrupted, or Unreachable
  /// if the connection breaks, no byte moves for `timeout`, or the node turns the caller away.
  /// `greeting` is the timeout until a new connection's node has said hello, which takes no work.
  Bytes call(const std::string& address, Service service, const Bytes& request, Duration timeout,
             std::optional<Duration> greeting = {});

  struct Reached {
    std::optional<std::string> address;
    std::vector<Miss> missed;
    NodeName name;  ///< Of the node at `address`.
  };
  /// The first of `addresses` to greet: see Race. If a connection to the first is kept, that
  /// counts, unless the caller has reason to ask `afresh`.
  Reached reach(std::span<const std::string> addresses, Duration greeting, bool afresh);

  /// Whether any node has ever answered this process.
  bool has_made_contact() const;
  const User& user() const;

 private:
  class Pool;
  Reached race(std::span<const std::string> addresses, Duration head_start, Duration greeting,
               std::unique_ptr<Connection>& winner);

  std::shared_ptr<Pool> pool_;
  std::function<bool()> interrupted_;
};

}  // namespace adhex::os
