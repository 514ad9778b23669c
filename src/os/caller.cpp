#include "os/caller.hpp"

#include <unistd.h>
#include <asio/ip/address.hpp>

#include <algorithm>
#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/fork.hpp"

namespace adhex::os {
namespace {

/// Well within the usual limit of 1,024 descriptors for a process.
constexpr std::size_t most_idle = 256;

Credential credential_in(const ClusterConfig& cluster) {
  if (cluster.user) return *cluster.user;
  return issue(cluster.authority, {Role::owner, std::string(operator_name)});
}

/// A lookup can't be interrupted, so a name gets a thread that can be left behind.
std::shared_future<std::string> start_lookup(const std::string& host) {
  std::error_code is_a_name;
  asio::ip::make_address(host, is_a_name);
  std::packaged_task<std::string()> lookup([=] { return is_a_name ? resolve(host) : host; });
  std::shared_future<std::string> ip = lookup.get_future();
  is_a_name ? std::thread(std::move(lookup)).detach() : lookup();
  return ip;
}

}  // namespace

class Caller::Pool {
 public:
  explicit Pool(const ClusterConfig& cluster)
      : tls_(cluster.authority.certificate, credential_in(cluster)),
        user_{tls_.holder().name, tls_.holder().is_operator()} {}

  static std::shared_ptr<Pool> of(const ClusterConfig& cluster) {
    static constinit ForkSafeMutex mutex;
    const std::lock_guard lock(mutex);
    static auto* const pools = new std::map<std::string, std::weak_ptr<Pool>>;
    std::erase_if(*pools, [](const auto& entry) { return entry.second.expired(); });
    const Credential& own = cluster.user ? *cluster.user : cluster.authority;
    std::weak_ptr<Pool>& known = (*pools)[fmt::format(
        "{} {} {} {}", ::getpid(), cluster.authority.certificate, own.certificate, own.key)];
    std::shared_ptr<Pool> pool = known.lock();
    if (!pool) known = pool = std::make_shared<Pool>(cluster);
    return pool;
  }

  const User& user() const { return user_; }
  std::atomic<bool>& made_contact() { return made_contact_; }

  /// A lookup that outlasts one try serves the next.
  std::unique_ptr<Connection> dial(const std::string& address) {
    const std::lock_guard lock(mutex_);
    std::shared_future<std::string>& ip = lookups_[address];
    if (!ip.valid()) ip = start_lookup(Address::parse(address).host);
    auto connection = std::make_unique<Connection>(tls_, address, ip);
    if (ip.wait_for(Duration()) == std::future_status::ready) lookups_.erase(address);
    return connection;
  }

  void keep(std::unique_ptr<Connection> connection) {
    const std::lock_guard lock(mutex_);
    idle_.push_front(std::move(connection));
    if (idle_.size() > most_idle) idle_.pop_back();
  }

  std::unique_ptr<Connection> take_idle(const std::string& address) {
    const std::lock_guard lock(mutex_);
    for (auto idle = idle_.begin(); idle != idle_.end();) {
      if ((*idle)->address() != address) {
        ++idle;
        continue;
      }
      std::unique_ptr<Connection> connection = std::move(*idle);
      idle = idle_.erase(idle);
      if (!connection->is_stale()) return connection;
    }
    return nullptr;
  }

  /// Its next connection is a new one, to wherever its name leads by then.
  void forget(const std::string& address) {
    const std::lock_guard lock(mutex_);
    idle_.remove_if([&](const auto& idle) { return idle->address() == address; });
    lookups_.erase(address);
  }

 private:
  TlsContext tls_;
  User user_;
  std::atomic<bool> made_contact_ = false;
  std::mutex mutex_;
  std::list<std::unique_ptr<Connection>> idle_;  ///< The most recently used first.
  std::map<std::string, std::shared_future<std::string>> lookups_;
};

Caller::Caller(const ClusterConfig& cluster, std::function<bool()> interrupted)
    : pool_(Pool::of(cluster)), interrupted_(std::move(interrupted)) {}

Caller::Reached Caller::race(std::span<const std::string> addresses, Duration head_start,
                             Duration greeting, std::unique_ptr<Connection>& winner) {
  Reached reached;
  const Race race{head_start, greeting, std::bind_front(&Pool::dial, pool_.get()), interrupted_};
  winner = race.run(addresses, reached.missed);
  if (winner) reached.address = winner->address();
  if (winner || std::ranges::count(reached.missed, Miss::Kind::full, &Miss::kind) > 0) {
    pool_->made_contact() = true;
  }
  return reached;
}

Caller::Reached Caller::reach(std::span<const std::string> addresses, Duration greeting,
                              bool afresh) {
  constexpr Duration short_head_start = std::chrono::milliseconds(250);
  std::unique_ptr<Connection> connection = afresh ? nullptr : pool_->take_idle(addresses.front());
  Reached reached{addresses.front()};
  if (!connection) {
    reached = race(addresses, afresh ? short_head_start : greeting, greeting, connection);
    // The new one takes an old one's place, so that a long outage does not fill the pool.
    if (connection && afresh) pool_->take_idle(connection->address());
  }
  if (!connection) return reached;
  reached.name = connection->name();
  pool_->keep(std::move(connection));
  return reached;
}

Bytes Caller::call(const std::string& address, Service service, const Bytes& request,
                   Duration timeout, std::optional<Duration> greeting) {
  check_request(service, request.size());
  std::unique_ptr<Connection> connection = pool_->take_idle(address);
  if (!connection) {
    const Reached reached = race({&address, 1}, {}, greeting.value_or(timeout), connection);
    if (!connection) throw Unreachable(reached.missed.front().text());
  }
  try {
    const Kind kind{Kind::Type::request, static_cast<std::uint8_t>(service)};
    Bytes reply = connection->call({kind, request}, timeout, interrupted_);
    pool_->keep(std::move(connection));
    return reply;
  } catch (const Unreachable& error) {
    pool_->forget(address);
    throw Unreachable(Miss{.address = address, .why = error.what()}.text());
  }
}

bool Caller::has_made_contact() const { return pool_->made_contact(); }

const User& Caller::user() const { return pool_->user(); }

}  // namespace adhex::os
