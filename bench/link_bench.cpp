// What the transport costs. Two node processes trade messages both ways on loopback, while one of
// them times short messages there and back.
//
//   link_bench BYTES [BUSY_THREADS]
//
// BUSY_THREADS compute threads spin in each process.
// Preload libtcmalloc_minimal.so.4 for a node's heap.
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "os/real_host.hpp"
#include "os/socket.hpp"
#include "os/tuning.hpp"

namespace {

using namespace adhex;
using namespace std::chrono_literals;

constexpr Duration length = 3s;
constexpr int messages_under_way = 6;

struct Load {
  std::size_t bytes = 0;
  int busy_threads = 0;
};

void keep_busy(Host& host) {
  const auto spin = [] {
    const auto end = std::chrono::steady_clock::now() + 2ms;
    while (std::chrono::steady_clock::now() < end) continue;
  };
  host.compute({.work = spin, .done = [&host](Duration) { keep_busy(host); }});
}

class Trader {
 public:
  Trader(Host& host, NodeName peer, const Load& load) : host_(host), peer_(std::move(peer)) {
    // Each message is copied anew, as encoding it would.
    host.listen(Channel::ghosts, [this](const NodeName&, const Bytes& message) {
      received_ += static_cast<double>(message.size());
      host_.send(peer_, Channel::ghosts, Bytes::copy(message.view()));
    });
    host.listen(Channel::work, [this](auto&&...) { host_.send(peer_, Channel::driver, {}); });
    for (int i = 0; i < 4 * load.busy_threads; ++i) keep_busy(host);
  }

  void lead(const Load& load) {
    host_.listen(Channel::driver, [this](auto&&...) {
      round_trips_.push_back(seconds(host_.now() - asked_));
      host_.after(2ms, [this] { ask(); });
    });
    for (int i = 0; i < 2 * messages_under_way && load.bytes != 0; ++i) {
      host_.send(peer_, Channel::ghosts, Bytes::adopt(std::vector<char>(load.bytes)));
    }
    ask();
  }

  /// Call it on the event thread, whose time it reports.
  void report() {
    rusage used{};
    ::getrusage(RUSAGE_THREAD, &used);
    timespec cpu{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
    const auto nanoseconds = static_cast<double>(cpu.tv_sec * 1'000'000'000 + cpu.tv_nsec);
    std::sort(round_trips_.begin(), round_trips_.end());
    const auto trip = [&](std::size_t percent) {
      return 1e3 * round_trips_.at(round_trips_.size() * percent / 100);
    };
    fmt::print(
        "{:.0f} MB/s each way, {:.2f} ns of CPU a byte traded, {} page faults, "
        "round trip {:.2f} ms (p99 {:.2f})\n",
        received_ / seconds(length) / 1e6, nanoseconds / received_, used.ru_minflt, trip(50),
        trip(99));
  }

 private:
  void ask() {
    asked_ = host_.now();
    host_.send(peer_, Channel::work, {});
  }

  Host& host_;
  NodeName peer_;
  double received_ = 0;
  Duration asked_{};
  std::vector<double> round_trips_;
};

void measure(const Load& load) {
  Descriptor listener = os::listen_on({"127.0.0.1", 0});
  const os::Address address{"127.0.0.1", os::port_of(listener)};
  const os::ClusterConfig cluster = os::make_cluster({{"b", address.text()}}, true);
  const bool leads = ::fork() != 0;
  if (leads) listener = os::listen_on({"127.0.0.1", 0});
  const os::TemporaryFolder folder;
  os::RealHost host(cluster, {.name = leads ? "a" : "b",
                              .data = folder.path(),
                              .threads = load.busy_threads,
                              .listener = std::move(listener)});
  Trader trader(host, leads ? "b" : "a", load);
  if (leads) trader.lead(load);
  host.after(length, [&] { host.stop(); });
  host.run();
  if (leads) trader.report();
  ::wait(nullptr);
}

}  // namespace

int main(int argc, char** argv) try {
  const std::span arguments(argv, argc);
  if (argc < 2) bad_input("usage: link_bench BYTES [BUSY_THREADS]");
  os::tune_process_for_node();
  measure({std::stoul(arguments[1]), argc > 2 ? std::stoi(arguments[2]) : 0});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
