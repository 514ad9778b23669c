#include "app/wiring.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "app/heap.hpp"
#include "app/node_identity.hpp"
#include "app/scout.hpp"
#include "base/memory_ceiling.hpp"
#include "base/pages.hpp"
#include "control/memory_records.hpp"
#include "etcd/keeper.hpp"
#include "membership/aside_host.hpp"
#include "model/speed_trial.hpp"
#include "node/node.hpp"
#include "os/archives.hpp"
#include "os/crash_note.hpp"
#include "os/machine.hpp"
#include "os/machine_name.hpp"
#include "os/own_folder.hpp"

namespace adhex::app {
namespace {

struct Memory {
  std::uint64_t for_jobs = 0;
  std::optional<std::uint64_t> for_pieces;
  std::uint64_t volume = 0;  ///< Where the pieces are instead.
};

/// Files on tmpfs are memory, and the kernel counts them against the same limit.
Memory share_out(std::uint64_t memory, const std::filesystem::path& data) {
  if (!os::is_in_memory(data)) return {.for_jobs = memory, .volume = os::volume_identity(data)};
  const std::uint64_t for_pieces = memory / 3;
  spdlog::warn(
      "{} is in memory, so its pieces get a third of what jobs would, {} MiB, and a reboot loses "
      "them",
      data.string(), for_pieces >> 20);
  return {memory - for_pieces, for_pieces};
}

void keep_tending_heap(os::RealHost& host) {
  tend_heap();
  host.after(std::chrono::seconds(1), [&host] { keep_tending_heap(host); });
}

control::NodeSettings node_settings(os::RealHost& host, const os::ClusterConfig& cluster,
                                    const std::string& address, const Memory& memory) {
  set_memory_of_process(memory.for_jobs);
  if (tend_heap != nullptr) keep_tending_heap(host);
  control::NodeSettings settings{.address = address,
                                 .machine = host.name(),
                                 .single_machine = cluster.single_machine,
                                 .expected_nodes = static_cast<std::uint32_t>(cluster.nodes.size()),
                                 .memory = memory.for_jobs,
                                 .most_piece_bytes = memory.for_pieces,
                                 .volume = memory.volume,
                                 .silence = cluster.silence,
                                 .has_memory = has_memory,
                                 .open_archive = os::real_archives(host),
                                 .archive = cluster.archive,
                                 .speed_trial = model::run_speed_trial};
  if (cluster.forget_after) settings.forget_after = *cluster.forget_after;
  for (const NodeName& keeper : cluster.keepers) {
    settings.seeds.emplace(keeper, cluster.find(keeper)->address);
  }
  return settings;
}

/// A node of a cluster whose first node is its one keeper, and computes nothing.
class TemporaryNode {
 public:
  TemporaryNode(os::RealHost& host, const os::ClusterConfig& cluster, const Memory& memory)
      : records_(host, host.name() == cluster.keepers.front()),
        node_(host, records_, settings(host, cluster, memory)) {}

 private:
  control::NodeSettings settings(os::RealHost& host, const os::ClusterConfig& cluster,
                                 const Memory& memory) const {
    control::NodeSettings made =
        node_settings(host, cluster, cluster.find(host.name())->address, memory);
    made.computes = !records_.is_keeper();
    --made.expected_nodes;
    return made;
  }

  control::MemoryRecords records_;
  node::Node node_;
};

/// Ends of two pipes, which close when a notice comes and when it is nearly over.
struct NoticeClock {
  Descriptor given;
  Descriptor over;
};

/// A thread of its own takes SIGTERM, and ends the process within `notice`. The main thread could
/// not, since a hung disk can hold it as it starts or logs. Call it before any other thread starts.
NoticeClock start_notice_clock(Duration notice) {
  sigset_t term;
  ::sigemptyset(&term);
  ::sigaddset(&term, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &term, nullptr);
  os::Pipe given;
  os::Pipe over;
  std::thread([=, ends = NoticeClock{std::move(given.writing), std::move(over.writing)}]() mutable {
    const Duration time_to_exit = std::min<Duration>(notice / 4, std::chrono::seconds(2));
    int number = 0;
    ::sigwait(&term, &number);
    os::never_restart();
    ends.given = {};
    std::this_thread::sleep_for(notice - time_to_exit);
    ends.over = {};
    std::this_thread::sleep_for(time_to_exit / 2);
    std::_Exit(EXIT_SUCCESS);
  }).detach();
  return {std::move(given.reading), std::move(over.reading)};
}

void hand_over_on_notice(os::RealHost& host, node::Node& logic, NoticeClock clock,
                         Duration notice) {
  host.when_closed(std::move(clock.given), [&, notice] {
    spdlog::info("it has notice, and hands over");
    logic.take_notice(
        [&host] {
          spdlog::info("it has handed everything over");
          host.stop();
        },
        notice);
  });
  host.when_closed(std::move(clock.over), [&host] {
    spdlog::warn("its notice is over before it has handed everything over, so keep its disk");
    host.stop();
  });
}

/// A task can compute for minutes, and the host waits for it. So this thread ends the process.
void end_soon_after(const Descriptor& lifeline, Callback clean_up) {
  std::thread([end = Descriptor(::dup(lifeline.get())), clean_up = std::move(clean_up)] {
    pollfd closed{.fd = end.get(), .events = POLLIN};
    TEMP_FAILURE_RETRY(::poll(&closed, 1, -1));
    std::this_thread::sleep_for(std::chrono::seconds(1));
    clean_up();
    std::_Exit(EXIT_SUCCESS);
  }).detach();
}

}  // namespace

std::unique_ptr<client::LocalCluster> start_local_cluster(const client::LocalNodes& nodes,
                                                          const client::Patience& patience) {
  return std::make_unique<client::LocalCluster>(
      nodes,
      [](os::RealHost& host, const os::ClusterConfig& cluster) {
        return std::make_shared<TemporaryNode>(host, cluster, Memory());
      },
      patience);
}

void run_node(const os::ClusterConfig& cluster, os::HostSettings settings, const LastingNode& own) {
  etcd::KeeperSettings place{.address = settings.address, .data = settings.data};
  std::optional<NoticeClock> clock;
  if (own.notice > Duration{}) clock = start_notice_clock(own.notice);
  os::RealHost host(cluster, std::move(settings));
  const Callback stop = [&host] {
    os::never_restart();
    host.stop();
  };
  host.on_signal(SIGINT, stop);
  if (!clock) host.on_signal(SIGTERM, stop);
  host.end_process_after_stop(std::chrono::seconds(10));
  os::keep_to_folder(place.data);
  place.is_named = own.is_named;
  place.has_had_name = claim_data_folder(cluster, host.name(), place.data, own.is_named);
  place.take_name = [&cluster, data = place.data](const NodeName& name) {
    spdlog::warn("this machine is the keeper {}, so the node starts again with that name", name);
    try {
      rename_data_folder(cluster, name, data);
      os::restart_now();
    } catch (const std::exception& error) {
      spdlog::error("cannot take that name: {}", error.what());
    }
  };

  control::NodeSettings node =
      node_settings(host, cluster, place.address, share_out(own.memory, place.data));
  node.zone = own.zone;
  node.open_archive = os::real_archives(host, os::archive_patience,
                                        std::make_shared<os::MountNote>(cluster, place.data));
  if (const auto job = os::keep_crash_note(place.data / "crash")) {
    spdlog::error("the last process of this node crashed in the code of job {}", *job);
    node.crash = {*job, host.random()};
  }
  os::restart_after_notes("--listener");
  std::optional<os::MachineName> machine;
  if (!cluster.rehearsal) {
    node.machine =
        machine
            .emplace(cluster.authority.key, os::machine_identity(os::Address::parse(place.address)))
            .text();
  }
  for (const os::ListedNode& other : cluster.nodes) node.seeds.emplace(other.name, other.address);
  spdlog::info("starting at {} on machine {}, with {} threads and {} MiB for jobs", place.address,
               node.machine, host.threads(), node.memory >> 20);
  host.set_machine(node.machine);
  etcd::Keeper keeper(host, cluster, place);
  host.leave_free([&] { return keeper.bytes_to_leave_free(); },
                  [&] { return keeper.bytes_for_records(); });
  membership::AsideHost aside(host, [&] { return keeper.is_impostor(); });
  node::Node logic(aside, keeper, node);
  const auto introduce = [&](const os::ListedNode& other) {
    logic.introduce(other.name, other.address);
    keeper.introduce(other.name, other.address);
  };
  Scout scout(host, cluster, place.address, {[&] { return logic.has_leader(); }, introduce});
  if (clock) hand_over_on_notice(host, logic, std::move(*clock), own.notice);
  host.run();
  spdlog::info("stopping");
}

void run_temporary_node(const os::ClusterConfig& cluster, os::HostSettings settings,
                        std::uint64_t memory, Descriptor lifeline) {
  // A batch system signals every process. The owner still needs the node, and its end ends it.
  for (const int number : client::notice_signals) std::signal(number, SIG_IGN);
  const std::filesystem::path data = settings.data;
  const auto folder = client::ClusterFolder::around(data);
  os::RealHost host(cluster, std::move(settings));
  end_soon_after(lifeline, [folder, cluster] { folder.remove(cluster); });
  host.when_closed(std::move(lifeline), [&] { host.stop(); });
  const TemporaryNode node(host, cluster, share_out(memory, data));
  host.run();
  folder.remove(cluster);
}

}  // namespace adhex::app
