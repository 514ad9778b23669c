// Blocking calls to the v3 API of this machine's etcd member. Records travel by gRPC, and the rare
// calls that tend the member go through its JSON gateway, which takes three times as long.
#pragma once

#include <nlohmann/json.hpp>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "etcd/kv.hpp"
#include "os/address.hpp"
#include "os/credentials.hpp"
#include "protocol/host.hpp"

namespace adhex::etcd {

using Json = nlohmann::json;

/// For a call that moves little data.
inline constexpr Duration call_timeout = std::chrono::seconds(3);

/// Both ends of a connection hold a certificate of the one authority.
struct Tls {
  std::string authority;
  os::Credential own;
};

/// A new certificate for the member of the node at `address`, or for its clients.
Tls make_tls(const os::Credential& authority, const os::Address& address);

/// Where that member takes calls: always on loopback, since only its own node makes any.
os::Address client_address(const os::Address& address);

/// Any number of threads may call at once.
class Gateway {
 public:
  Gateway(const os::Address& address, Tls tls);
  ~Gateway();

  /// All throw a Failure unless etcd answers with success. `method` is a path such as
  /// "maintenance/status".
  Json call(std::string_view method, const Json& request, Duration timeout);
  /// etcd says nothing of a request that it has passed on to a dead raft leader. So a call may be
  /// made to fail as soon as there is a new one.
  enum class Until : std::uint8_t { timeout, end_of_term };
  Page call(const RangeRequest& request, Duration timeout, Until until = Until::timeout);
  Txn::Reply call(const Txn& txn, Duration timeout, Until until = Until::timeout);
  /// Fails the calls under way, and all later ones.
  void close() { closed_ = true; }

 private:
  class Connection;
  std::unique_ptr<Connection> take_connection();
  /// Returns the answer's body. `type` is that of both bodies.
  std::string post(const std::string& path, std::string_view type, const std::string& body,
                   Duration timeout, Until until);
  template <class Reply>
  Reply call_by_grpc(const char* method, const std::string& request, Duration timeout, Until until);

  std::string url_;
  Tls tls_;
  std::atomic<bool> closed_ = false;
  std::atomic<std::int64_t> term_ = 0;  ///< Of the latest answer.
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> spare_;
};

enum class Pulse : std::uint8_t { silent, follows, leads };
/// By a question that needs no other member. Throws a Failure if it is refused, as at a start.
Pulse pulse_of(Gateway& gateway);
/// Whether the member answers, and knows of a raft leader.
bool has_leader(Gateway& gateway);
/// The member's revision if it is a learner, and else 0.
std::int64_t revision_learnt(Gateway& gateway);

/// The gateway writes 64-bit numbers as text, and omits fields that are zero.
std::int64_t number_at(const Json& object, const char* field);

}  // namespace adhex::etcd
