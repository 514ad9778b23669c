#include "os/caller.hpp"

#include <poll.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "os/wire.hpp"

namespace adhex::os {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds between_checks(50);
constexpr std::chrono::seconds patience_with_nodes(60);

/// Well within the usual limit of 1,024 descriptors for a process.
constexpr std::size_t most_idle = 256;

struct Timeouts {
  Duration greeting;
  Duration reply;
};

class Connection {
 public:
  Connection(const TlsContext& tls, std::string address)
      : address_(std::move(address)),
        socket_(connect(Address::parse(address_))),
        wire_(tls, socket_.get(), Side::dialler, [](const Holder& /*node*/) {}) {}

  const std::string& address() const { return address_; }

  /// A node says nothing unasked, so anything to read means that it has closed the connection.
  bool is_stale() const { return wait_for(POLLIN, {}); }

  Bytes call(Message request, Timeouts timeouts, const std::function<bool()>& interrupted) {
    wire_.send(std::move(request));
    std::optional<Bytes> reply;
    auto last_moved = Clock::now();
    auto next_check = last_moved + between_checks;
    while (!reply) {
      const bool moved = turn(reply);
      const auto now = Clock::now();
      if (moved) last_moved = now;
      const Duration timeout = wire_.greeted() ? timeouts.reply : timeouts.greeting;
      if (now - last_moved > timeout) {
        throw Unreachable(fmt::format("no answer for {:.3g} s", seconds(timeout)));
      }
      if (now < next_check || reply) continue;
      if (interrupted && interrupted()) throw Interrupted();
      next_check = now + between_checks;
    }
    return *reply;
  }

 private:
  static Descriptor connect(const Address& address) {
    Descriptor socket = start_connecting({resolve(address.host), address.port});
    tune_connection(socket.get(), patience_with_nodes);
    return socket;
  }

  bool wait_for(short events, std::chrono::milliseconds patience) const {
    pollfd wanted{socket_.get(), events, 0};
    return ::poll(&wanted, 1, static_cast<int>(patience.count())) > 0;
  }

  /// Returns whether any bytes moved.
  bool turn(std::optional<Bytes>& reply) {
    const bool more = wire_.receive([&](const Message& message) { reply = message.bytes; });
    const Wire::Output output = wire_.transmit();
    if (reply || more || output == Wire::Output::more) return true;
    return wait_for(output == Wire::Output::blocked ? POLLIN | POLLOUT : POLLIN, between_checks);
  }

  std::string address_;
  Descriptor socket_;
  Wire wire_;
};

Credential credential_in(const ClusterConfig& cluster) {
  if (cluster.user) return *cluster.user;
  return issue(cluster.authority, {Role::cluster_operator, std::string(operator_name)});
}

}  // namespace

class Caller::Pool {
 public:
  Pool(const ClusterConfig& cluster, std::function<bool()> interrupted)
      : tls_(cluster.authority.certificate, credential_in(cluster)),
        user_{tls_.holder().name, tls_.holder().role == Role::cluster_operator},
        interrupted_(std::move(interrupted)) {}

  const User& user() const { return user_; }

  Bytes call(const std::string& address, Message request, Timeouts timeouts) {
    std::unique_ptr<Connection> connection = take_idle(address);
    if (!connection) connection = std::make_unique<Connection>(tls_, address);
    Bytes reply = connection->call(std::move(request), timeouts, interrupted_);
    const std::lock_guard lock(mutex_);
    idle_.push_front(std::move(connection));
    if (idle_.size() > most_idle) idle_.pop_back();
    return reply;
  }

 private:
  std::unique_ptr<Connection> take_idle(const std::string& address) {
    const auto leads_there = [&](const auto& idle) { return idle->address() == address; };
    const std::lock_guard lock(mutex_);
    idle_.remove_if([&](const auto& idle) { return leads_there(idle) && idle->is_stale(); });
    const auto found = std::find_if(idle_.begin(), idle_.end(), leads_there);
    if (found == idle_.end()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(*found);
    idle_.erase(found);
    return connection;
  }

  TlsContext tls_;
  User user_;
  std::function<bool()> interrupted_;
  std::mutex mutex_;
  std::list<std::unique_ptr<Connection>> idle_;  ///< The most recently used first.
};

Caller::Caller(const ClusterConfig& cluster, std::function<bool()> interrupted)
    : pool_(std::make_unique<Pool>(cluster, std::move(interrupted))) {}

Caller::~Caller() = default;

Bytes Caller::call(const std::string& address, Service service, const Bytes& request,
                   Duration timeout, std::optional<Duration> greeting) {
  check_request(service, request.size());
  try {
    const Kind kind{Kind::Type::request, static_cast<std::uint8_t>(service)};
    return pool_->call(address, {kind, request}, {greeting.value_or(timeout), timeout});
  } catch (const Unreachable& error) {
    throw Unreachable(fmt::format("cannot reach {}: {}", address, error.what()));
  }
}

const User& Caller::user() const { return pool_->user(); }

}  // namespace adhex::os
