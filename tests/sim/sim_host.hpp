// A seeded world of Hosts in one thread, for tests of protocol logic.
//
//   sim::World world(seed);
//   sim::SimHost& a = world.add("a");
//   Thing thing(a);                       // The test owns what runs on a host.
//   world.network.loss = 0.1;
//   ASSERT_TRUE(world.run_until([&] { return thing.done(); }, 10s));
//   a.kill();                             // None of its callbacks runs again: destroy `thing`.
//   a.start();                            // Then make a new one.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "sim/sim_disk.hpp"
#include "sim/sim_tunnels.hpp"

namespace adhex::sim {

class World;

struct Message {
  NodeName from;
  NodeName to;
  Channel channel = Channel::ghosts;
  Bytes bytes;
};

class SimHost final : public Host {
 public:
  SimHost(World& world, NodeName name, int threads);

  const NodeName& name() const override { return name_; }
  Duration now() const override;
  void after(Duration delay, Callback callback) override;
  std::uint64_t random() override;
  void send(const NodeName& to, Channel channel, Bytes message) override;
  void listen(Channel channel, Listener listener) override;
  void learn_address(const NodeName& /*node*/, const std::string& /*address*/) override {}
  void keep_link(const NodeName& node, bool open) override;
  std::optional<Duration> last_heard(const NodeName& node) const override;
  /// A machine that has lost power answers nothing until its node is started again.
  Absence absence(const NodeName& node) const override;
  void serve(Service service, Handler handler) override;
  void compute(Task task) override;
  int threads() const override { return threads_; }
  SimDisk& disk() override { return disk_; }

  /// The host whose task is running at this instant, or else null.
  static const SimHost* computing() { return computing_; }

  bool alive() const { return process_.alive(); }
  bool paused() const { return process_.paused(); }
  void pause() { process_.pause(); }
  void resume() { process_.resume(); }
  void kill();
  void lose_power();
  /// Starts a killed host again, with nothing running on it and a new origin for its clock.
  void start();

  /// A task takes its cost times this, give or take a half.
  double slowness = 1;
  /// If set, the machine wants a tenth of its core, and its host steals this share of that.
  std::optional<double> stolen_share;
  bool is_starved = false;  ///< Its threads wait for a core for nine tenths of the time.
  /// If set, other processes take this share of its core. Its tasks are no slower for that.
  std::optional<double> others_share;
  std::optional<Usage> usage() override {
    if (is_starved) return Usage{.pool = seconds(now()) * 0.1, .run_delay = seconds(now()) * 0.9};
    if (others_share) {
      const double taken = seconds(now()) * *others_share;
      return Usage{.pool = seconds(now()) - taken, .run_delay = taken, .other_processes = taken};
    }
    if (!stolen_share) return std::nullopt;
    const double wanted = seconds(now()) / 10;
    return Usage{.event_own = wanted * (1 - *stolen_share), .stolen = wanted * *stolen_share};
  }
  /// So many of the next tasks that have an `overdue` callback never end.
  int tasks_to_hang = 0;

 private:
  friend class World;
  void receive(const Message& message);
  void start_tasks();
  Task take_task();
  void hang(Task task);
  void work_on(const Task& task) const;
  void conclude(const Task& task, Duration spent);

  static inline const SimHost* computing_ = nullptr;
  World& world_;
  NodeName name_;
  int threads_;
  Process process_;
  SimDisk disk_;
  bool powered_ = true;
  Duration origin_{};
  std::map<Channel, Listener> listeners_;
  std::map<Service, Handler> handlers_;
  std::unordered_map<NodeName, Duration> heard_;
  std::vector<Task> waiting_;
  std::map<std::uint64_t, Duration> time_of_group_;
  int running_ = 0;
  Duration link_busy_until_{};
  std::unordered_map<const SimHost*, Duration> last_arrival_;
};

/// What happens to messages between two different hosts. It may be changed at any time.
struct Network {
  Duration delay{100};
  Duration jitter{100};
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  ///< The share that is held up to `lateness` longer, and so overtaken.
  Duration lateness{20'000};
  double bytes_per_second = 1e9;                 ///< That one host can send.
  std::set<std::pair<NodeName, NodeName>> cuts;  ///< Nothing goes from the first to the second.
  std::set<NodeName> mute;                       ///< Nothing goes from these.
  std::set<NodeName> deaf;                       ///< Nothing goes to these.
  std::set<NodeName> narrow;  ///< No message that is longer than a frame goes to or from these.
  bool cuts_refuse = false;   ///< As a firewall's can, so that the far node seems to be dead.
  /// Sees every message as it is sent, a host's to itself too, and may alter it. It drops one by
  /// returning false, and holds one by keeping a copy for World::deliver().
  std::function<bool(Message&)> tap;

  bool passes(const NodeName& from, const NodeName& to) const;
};

/// What came of a client's call. Neither is set if the node did not answer in time.
struct Answer {
  std::optional<Bytes> reply;
  std::optional<Failure> failure;
};

class World : public Clock {
 public:
  explicit World(std::uint64_t seed) : random(seed) {}

  SimHost& add(const NodeName& name, int threads = 1);
  SimHost& host(const NodeName& name) { return *hosts_.at(name); }

  /// Hands a message to its host, past the tap and all faults of the network.
  void deliver(Message message);

  /// A client's call. The request or the reply may be lost; `done` always runs, once.
  void call(const NodeName& node, Service service, const User& user, Bytes request,
            std::function<void(Answer)> done, Duration timeout = std::chrono::seconds(10));
  /// Runs the world until the call has ended.
  Answer call_and_wait(const NodeName& node, Service service, const User& user, Bytes request,
                       Duration timeout = std::chrono::seconds(10));

  Random random;
  Network network;
  std::optional<Tunnels> tunnels;       ///< Without them, messages cost their hosts no time.
  std::uint64_t messages = 0;           ///< Sent so far.
  std::vector<std::string> rejections;  ///< The Failures that listeners threw.

 private:
  friend class SimHost;
  void transmit(SimHost& from, Message message);
  void arrive(SimHost& to, Duration time, Message message);
  void travel(Callback arrived);

  std::unordered_map<NodeName, std::unique_ptr<SimHost>> hosts_;
};

}  // namespace adhex::sim
