#include "os/real_host.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>

#include <cstdlib>
#include <list>
#include <random>
#include <thread>

#include "base/numerics.hpp"
#include "base/polling.hpp"
#include "os/awake_cores.hpp"
#include "os/compute_pool.hpp"
#include "os/handshakes.hpp"
#include "os/peers.hpp"
#include "os/real_disk.hpp"
#include "os/services.hpp"
#include "os/socket.hpp"
#include "protocol/crowd.hpp"
#include "base/trial.hpp"

namespace adhex::os {
namespace {

using Waitable = asio::posix::stream_descriptor;

constexpr std::chrono::seconds patience_with_clients(60);
constexpr std::chrono::milliseconds pause_after_failed_accept(100);
constexpr std::chrono::milliseconds pause_for_handshakes(5);
constexpr int greetings_at_once = 4;
constexpr std::chrono::seconds task_watch_period(1);

/// Longer than the failure detector's, so that a link never loses messages over a silence that
/// would otherwise have done no harm.
Duration patience_with_peers(const ClusterConfig& cluster) {
  return crowd::least_silence(cluster.silence, cluster.nodes.size()) * 3 / 2;
}

/// It logs nothing, since the log may be on the disk that hangs.
void exit_after(Duration patience, int code) {
  try {
    std::thread([=] {
      std::this_thread::sleep_for(patience);
      std::_Exit(code);
    }).detach();
  } catch (const std::system_error&) {
    ::alarm(std::chrono::ceil<std::chrono::seconds>(patience).count());
  }
}

std::mt19937_64 seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct RealHost::Parts {
  Parts(const ClusterConfig& cluster, HostSettings given)
      : settings(std::move(given)),
        tls(cluster.authority.certificate, issue(cluster.authority, {Role::node, settings.name})),
        disk(io, settings.data),
        peers(io, tls, settings.address, patience_with_peers(cluster)),
        services(io, cluster.revoked_users, settings.limits),
        pool(std::max(settings.threads, 1), [this](Task task, Duration spent) {
          asio::post(io, [task = std::move(task), spent] {
            if (task.done) task.done(spent);
          });
        }) {}

  void after(Duration delay, Callback callback) {
    auto timer = std::make_shared<asio::steady_timer>(io, delay);
    timer->async_wait([timer, callback = std::move(callback)](std::error_code) { callback(); });
  }

  /// It counts its own ticks, so that the time for which the process was paused does not count.
  void watch_tasks() {
    for (const Callback& overdue : pool.age(task_watch_period)) {
      if (!overdue) {
        spdlog::critical("a checksum or the like has not ended, so this machine is unfit for work");
        std::_Exit(EXIT_FAILURE);
      }
      overdue();
    }
    after(task_watch_period, [this] { watch_tasks(); });
  }

  void watch_cores() {
    keep_cores_awake(awake_cores.follow(monotonic_now(), pool.usage()));
    after(std::chrono::seconds(1), [this] { watch_cores(); });
  }

  /// A handshake takes milliseconds, so a crowd of callers is let in a few at a time, between other
  /// events. Those that have given up meanwhile cost none.
  void accept() {
    pollfd waiting{.fd = listener.native_handle(), .events = POLLIN};
    for (int greeted = 0; ::poll(&waiting, 1, 0) > 0;) {
      if (greeted == greetings_at_once) return after({}, [this] { accept(); });
      if (!handshakes.make_room()) return after(pause_for_handshakes, [this] { accept(); });
      Descriptor socket{::accept4(waiting.fd, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
      if (!socket) {
        spdlog::warn("cannot accept a connection: {}", std::generic_category().message(errno));
        return after(pause_after_failed_accept, [this] { accept(); });
      }
      pollfd closed{.fd = socket.get(), .events = POLLRDHUP};
      if (::poll(&closed, 1, 0) > 0) continue;
      greet(std::move(socket));
      ++greeted;
    }
    listener.async_wait(Waitable::wait_read, [this](std::error_code) { accept(); });
  }

  void greet(Descriptor socket) {
    tune_connection(socket.get(), patience_with_clients);
    const auto admit = [this](Link& link, const Holder& peer) {
      peer.role == Role::node ? peers.adopt(peer.name, link) : services.adopt(peer, link);
    };
    const auto link = std::make_shared<Link>(io, tls, std::move(socket), Side::acceptor, admit);
    handshakes.add(link);
    link->start();
  }

  HostSettings settings;
  TlsContext tls;
  asio::io_context io{1};
  RealDisk disk;
  Peers peers;
  Services services;
  ComputePool pool;
  AwakeCores awake_cores;
  Handshakes handshakes{settings.limits.handshakes};
  Waitable listener{io};
  std::list<asio::signal_set> signals;
  std::optional<Duration> patience_after_stop;
  std::mt19937_64 generator = seeded_generator();
};

RealHost::RealHost(const ClusterConfig& cluster, HostSettings settings)
    : parts_(std::make_unique<Parts>(cluster, std::move(settings))) {
  Descriptor& listener = parts_->settings.listener;
  if (!listener) listener = listen_on(Address::parse(parts_->settings.address));
  parts_->listener.assign(listener.release());
  for (const ListedNode& node : cluster.nodes) parts_->peers.learn_address(node.name, node.address);
}

RealHost::~RealHost() = default;

void RealHost::run() {
  const FlushSubnormals flush;
  const auto end_threads = [this](int exit_code) {
    if (parts_->patience_after_stop) exit_after(*parts_->patience_after_stop, exit_code);
    parts_->pool.stop();
    parts_->disk.stop();
  };
  try {
    start_trial();
    parts_->accept();
    parts_->watch_tasks();
    if (AwakeCores::are_allowed(threads())) parts_->watch_cores();
    parts_->io.run();
  } catch (...) {
    end_threads(EXIT_FAILURE);
    throw;
  }
  end_threads(EXIT_SUCCESS);
}

void RealHost::stop() { parts_->io.stop(); }

void RealHost::end_process_after_stop(Duration patience) { parts_->patience_after_stop = patience; }

void RealHost::post(Callback callback) { asio::post(parts_->io, std::move(callback)); }

void RealHost::leave_free(std::function<std::uint64_t()> bytes,
                          std::function<std::uint64_t()> whole) {
  parts_->disk.leave_free(std::move(bytes), std::move(whole));
}

void RealHost::set_machine(const std::string& machine) { parts_->peers.set_machine(machine); }

void RealHost::on_signal(int number, Callback callback) {
  // The set lasts as long as the host, or a second signal would end the process.
  parts_->signals.emplace_back(parts_->io, number)
      .async_wait([callback = std::move(callback)](std::error_code error, int) {
        if (!error) callback();
      });
}

void RealHost::when_closed(Descriptor pipe, Callback callback) {
  auto end = std::make_shared<Waitable>(parts_->io, pipe.release());
  end->async_wait(Waitable::wait_read,
                  [end, callback = std::move(callback)](std::error_code) { callback(); });
}

const NodeName& RealHost::name() const { return parts_->settings.name; }

Duration RealHost::now() const { return monotonic_now(); }

void RealHost::after(Duration delay, Callback callback) {
  parts_->after(delay, std::move(callback));
}

std::uint64_t RealHost::random() { return parts_->generator(); }

void RealHost::send(const NodeName& to, Channel channel, Bytes message) {
  parts_->peers.send(to, channel, std::move(message));
}

void RealHost::listen(Channel channel, Listener listener) {
  parts_->peers.listen(channel, std::move(listener));
}

void RealHost::learn_address(const NodeName& node, const std::string& address) {
  parts_->peers.learn_address(node, address);
}

void RealHost::bind_name(const NodeName& node, const std::optional<Site>& site) {
  parts_->peers.bind_name(node, site);
}

void RealHost::keep_link(const NodeName& node, bool open) { parts_->peers.keep_link(node, open); }

Absence RealHost::absence(const NodeName& node) const { return parts_->peers.absence(node); }

std::optional<Duration> RealHost::last_heard(const NodeName& node) const {
  return parts_->peers.last_heard(node);
}

void RealHost::serve(Service service, Handler handler) {
  parts_->services.serve(service, std::move(handler));
}

void RealHost::compute(Task task) { parts_->pool.add(std::move(task)); }

int RealHost::threads() const { return parts_->settings.threads; }

std::optional<Usage> RealHost::usage() { return parts_->pool.usage(); }

Disk& RealHost::disk() { return parts_->disk; }

}  // namespace adhex::os
