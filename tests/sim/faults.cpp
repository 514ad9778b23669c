#include "sim/faults.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "worker/router.hpp"

namespace adhex::sim {

using namespace std::chrono_literals;

const std::vector<Faults::Kind>& Faults::all_kinds() {
  static const std::vector<Kind> kinds{
      {"kill", &Faults::kill, Harm::local},
      {"power cut", &Faults::cut_power, Harm::local},
      {"pause", &Faults::pause, Harm::local},
      {"slow cores", &Faults::slow_down, Harm::local},
      {"isolation", &Faults::isolate, Harm::local},
      {"one-way cut", &Faults::cut_link, Harm::local},
      {"full disk", &Faults::fill_disk, Harm::local},
      {"slow disk", &Faults::slow_disk, Harm::local},
      {"hung disk", &Faults::hang_disk, Harm::local},
      {"failing disk", &Faults::fail_disk, Harm::local},
      {"no memory", &Faults::take_memory, Harm::local},
      {"lost long packets", &Faults::lose_long_packets, Harm::local},
      {"stutter", &Faults::stutter, Harm::local},
      {"lost ghosts", &Faults::lose_ghosts, Harm::local},
      {"hung computation", &Faults::hang_computation, Harm::local},
      {"blackout", &Faults::black_out, Harm::wide},
      {"split", &Faults::split, Harm::wide},
      {"bad network", &Faults::spoil_network, Harm::wide},
      {"bad records", &Faults::spoil_records, Harm::wide},
      {"empty disk", &Faults::empty_disk, Harm::data},
      {"old disk", &Faults::roll_disk_back, Harm::data},
      {"flipped bit", &Faults::flip_bit, Harm::data},
      {"damaged files", &Faults::damage_disk, Harm::data},
      {"lost checkpoint", &Faults::lose_checkpoint, Harm::data},
      {"replaced machine", &Faults::replace_machine, Harm::data},
      {"drain", &Faults::drain, Harm::data}};
  return kinds;
}

const Faults::Kind& Faults::any_kind(Harm worst) {
  const Kind& kind = world_.random.one_of(all_kinds());
  return kind.harm <= worst ? kind : any_kind(worst);
}

Faults::Faults(SimCluster& cluster, Audit& audit)
    : cluster_(cluster), world_(cluster.world()), audit_(audit), disks_(cluster, audit) {}

void Faults::start(Duration mean_gap, Harm worst, std::string_view frequent) {
  mean_gap_ = mean_gap;
  for (int count = world_.random.between(2, 12); count > 0; --count) {
    kinds_.push_back(any_kind(worst));
  }
  // A kind that joined all_kinds() would give every seed other faults.
  std::vector<Kind> by_name = all_kinds();
  by_name.push_back({"second drain", &Faults::drain_twice, Harm::data});
  for (const Kind& kind : by_name) {
    if (kind.name == frequent && kind.harm <= worst) kinds_.resize(2 * kinds_.size(), kind);
  }
  if (cluster_.shape().zones > 0 && worst == Harm::data) {
    kinds_.push_back({"lost zone", &Faults::lose_zone, Harm::data});
    kinds_.push_back({"notice", &Faults::give_notice, Harm::data});
  }
  strike_later();
}

void Faults::strike_later() {
  const Duration gap = world_.random.up_to(world_.random.chance(0.2) ? 20ms : 2 * mean_gap_);
  world_.after(gap, [this] {
    if (healed_) return;
    strike();
    strike_later();
  });
}

void Faults::strike_until_healed() {
  const Kind& kind = any_kind(Harm::local);
  SimNode& victim = choose_victim();
  spdlog::info("FAULT {} at {}, which lasts", kind.name, victim.name());
  endings_[count_++] = (this->*kind.strike)(victim);
}

void Faults::strike() {
  if (healed_) return;
  const Kind& kind = world_.random.one_of(kinds_);
  SimNode& victim = choose_victim();
  const Duration lasts =
      world_.random.up_to(world_.random.one_of(std::array{300ms, 4000ms, 20'000ms}));
  spdlog::info("FAULT {} at {} for {:.3f} s", kind.name, victim.name(), seconds(lasts));
  const std::size_t number = count_++;
  endings_[number] = (this->*kind.strike)(victim);
  world_.after(lasts, [this, number] {
    if (const auto ending = endings_.extract(number)) ending.mapped()();
  });
}

void Faults::provoke_moves() {
  if (healed_) return;
  Random& random = world_.random;
  SimNode& node = choose_victim();
  const bool drains = random.chance(0.7);
  if (drains) {
    drain_for_a_while(node);
  } else {
    spdlog::info("MOVE: {} turns slow", node.name());
    world_.after(12s, slow_down(node));
  }
  if (random.chance(0.6)) world_.after(random.up_to(drains ? 3s : 8s), [this] { strike(); });
  world_.after(2s + random.up_to(8s), [this] { provoke_moves(); });
}

void Faults::provoke_drains() {
  if (healed_) return;
  if (draining_ == 0) drain_for_a_while(choose_victim());
  world_.after(2s + world_.random.up_to(12s), [this] { provoke_drains(); });
}

void Faults::drain_for_a_while(SimNode& node) {
  using Action = jobs::ChangeNode::Action;
  if (node.gone || std::exchange(node.retiring, true)) return;
  ++draining_;
  spdlog::info("MOVE: {} is drained for a while", node.name());
  const auto resume = [this, &node] {
    change_node(node.name(), Action::resume, [this, &node] {
      node.retiring = false;
      --draining_;
    });
  };
  change_node(node.name(), Action::drain,
              [this, resume] { world_.after(world_.random.up_to(6s), resume); });
}

// It names the node's count of changes, so that a late copy has no effect. A bar is a change too,
// after which the call is rightly rejected, and the operator asks again.
void Faults::change_node(const NodeName& name, jobs::ChangeNode::Action action,
                         const Callback& done) {
  operator_.ask(jobs::GetCluster{}, [=, this](const ClusterStatus& status) {
    const auto listed = std::ranges::find(
        status.nodes, name, [](const NodeStatus& other) { return other.member.name; });
    if (listed == status.nodes.end()) return done();
    operator_.ask(
        jobs::ChangeNode{name, action, listed->member.changes}, [done](jobs::Done) { done(); },
        [=, this] { change_node(name, action, done); });
  });
}

void Faults::heal() {
  spdlog::info("HEAL");
  healed_ = true;
  healed_at_ = world_.now();
  for (const auto& [number, ending] : std::exchange(endings_, {})) ending();
}

SimNode& Faults::choose_victim() {
  Random& random = world_.random;
  if (SimNode* leader = cluster_.leader(); leader != nullptr && random.chance(0.2)) return *leader;
  const auto placements = audit_.placements();
  if (placements.empty() || random.chance(0.2)) return cluster_.any_node();
  const std::vector<NodeName>& nodes = random.one_of(placements);
  const NodeName& name = random.chance(0.3) ? nodes.front() : random.one_of(nodes);
  return *std::ranges::find(cluster_.nodes(), name, &SimNode::name);
}

Callback Faults::kill(SimNode& node) {
  cluster_.kill(node);
  return [this, &node] { cluster_.start(node); };
}

Callback Faults::cut_power(SimNode& node) {
  std::vector<SimNode*> struck;
  for (SimNode& other : cluster_.nodes()) {
    if (other.machine == node.machine && !other.gone) struck.push_back(&other);
  }
  for (SimNode* other : struck) cluster_.cut_power(*other);
  return [this, struck] {
    for (SimNode* other : struck) cluster_.start(*other);
  };
}

Callback Faults::black_out(SimNode& /*node*/) {
  for (SimNode& node : cluster_.nodes()) {
    if (!node.gone) cluster_.cut_power(node);
  }
  return [this] {
    for (SimNode& node : cluster_.nodes()) {
      world_.after(world_.random.up_to(2s), [this, &node] { cluster_.start(node); });
    }
  };
}

Callback Faults::pause(SimNode& node) {
  node.host.pause();
  return [&node] { node.host.resume(); };
}

Callback Faults::stutter(SimNode& node) {
  const auto over = std::make_shared<bool>();
  stall_until(over, node, 200ms + world_.random.up_to(600ms));
  return [over] { *over = true; };
}

void Faults::stall_until(const std::shared_ptr<bool>& over, SimNode& node, Duration each) {
  if (*over) return;
  node.host.pause();
  world_.after(each, [&node] { node.host.resume(); });
  world_.after(each + 30ms + world_.random.up_to(300ms),
               [=, this, &node] { stall_until(over, node, each); });
}

// As a firewall that resets long messages: the questions about them pass.
Callback Faults::lose_ghosts(SimNode& node) {
  const std::pair link(node.name(), choose_victim().name());
  if (link.first == link.second) return [] {};
  spdlog::info("no ghosts go from {} to {}", link.first, link.second);
  lose_ghosts_.insert(link);
  world_.network.tap = [this](const Message& message) {
    return message.channel != Channel::ghosts ||
           !lose_ghosts_.contains({message.from, message.to}) ||
           std::holds_alternative<worker::Query>(worker::decode_ghosts(message.bytes).body);
  };
  return [this, link] { lose_ghosts_.erase(link); };
}

// Only once, since three in a row rightly get a job refused.
Callback Faults::hang_computation(SimNode& node) {
  if (!std::exchange(has_hung_, true)) node.host.tasks_to_hang = 1;
  return [&node] { node.host.tasks_to_hang = 0; };
}

Callback Faults::slow_down(SimNode& node) {
  node.host.slowness = 8 * cluster_.shape().slowness;
  return [this, &node] { node.host.slowness = cluster_.shape().slowness; };
}

Callback Faults::isolate(SimNode& node) {
  const std::size_t way = world_.random.below(3);
  spdlog::info("{} is {}", node.name(), std::array{"deaf", "mute", "deaf and mute"}.at(way));
  if (way != 0) world_.network.mute.insert(node.name());
  if (way != 1) world_.network.deaf.insert(node.name());
  return [this, &node] {
    world_.network.mute.erase(node.name());
    world_.network.deaf.erase(node.name());
  };
}

Callback Faults::cut_link(SimNode& node) {
  const std::pair link(node.name(), choose_victim().name());
  spdlog::info("nothing goes from {} to {}", link.first, link.second);
  world_.network.cuts.insert(link);
  return [this, link] { world_.network.cuts.erase(link); };
}

Callback Faults::split(SimNode& node) {
  std::set<NodeName> side{node.name()};
  for (std::size_t more = world_.random.below(3); more > 0; --more) {
    side.insert(choose_victim().name());
  }
  std::vector<std::pair<NodeName, NodeName>> links;
  for (const SimNode& other : cluster_.nodes()) {
    if (side.contains(other.name())) continue;
    for (const NodeName& name : side) {
      links.insert(links.end(), {{name, other.name()}, {other.name(), name}});
    }
  }
  world_.network.cuts.insert(links.begin(), links.end());
  return [this, links] {
    for (const auto& link : links) world_.network.cuts.erase(link);
  };
}

Callback Faults::spoil_network(SimNode& /*node*/) {
  Network& network = world_.network;
  network.loss = 0.3 * world_.random.fraction();
  network.duplication = 0.3 * world_.random.fraction();
  network.reordering = 0.3 * world_.random.fraction();
  network.lateness = world_.random.one_of(std::array{10ms, 500ms, 8000ms});
  return [&network] { network.loss = network.duplication = network.reordering = 0; };
}

Callback Faults::spoil_records(SimNode& /*node*/) {
  Quorum& quorum = cluster_.quorum();
  quorum.unknown = 0.5 * world_.random.fraction();
  quorum.latency = world_.random.up_to(500ms);
  return [&quorum] {
    quorum.unknown = 0;
    quorum.latency = Quorum().latency;
  };
}

Callback Faults::empty_disk(SimNode& node) {
  Callback restart = kill(node);
  disks_.replace(node, {});
  return restart;
}

// The first time, it takes the backup that the next time is restored.
Callback Faults::roll_disk_back(SimNode& node) {
  const auto [backup, is_new] = backups_.emplace(node.name(), node.host.disk().files);
  if (is_new || node.gone) return [] {};
  Callback restart = kill(node);
  disks_.replace(node, backup->second);
  return restart;
}

Callback Faults::fill_disk(SimNode& node) {
  SimDisk& disk = node.host.disk();
  disk.capacity -=
      disk.free_bytes() - world_.random.below(std::min(disk.free_bytes(), 20'000UL) + 1);
  return [&disk] { disk.capacity = SimDisk::usual_capacity; };
}

Callback Faults::slow_disk(SimNode& node) {
  SimDisk& disk = node.host.disk();
  disk.latency = world_.random.up_to(300ms);
  return [&disk] { disk.latency = SimDisk::usual_latency; };
}

Callback Faults::hang_disk(SimNode& node) {
  node.host.disk().set_hung(true);
  return [&node] { node.host.disk().set_hung(false); };
}

Callback Faults::fail_disk(SimNode& node) {
  SimDisk& disk = node.host.disk();
  const std::size_t way = world_.random.below(4);
  disk.writable = way == 0 || way == 3;
  disk.readable = way == 1 || way == 3;
  disk.syncs = way != 3;
  return [&disk] { disk.writable = disk.readable = disk.syncs = true; };
}

Callback Faults::take_memory(SimNode& node) {
  node.has_memory = false;
  return [&node] { node.has_memory = true; };
}

Callback Faults::lose_long_packets(SimNode& node) {
  world_.network.narrow.insert(node.name());
  return [this, &node] { world_.network.narrow.erase(node.name()); };
}

// Only a few times, since ten failed checks in one beat rightly get a job refused.
Callback Faults::flip_bit(SimNode& node) {
  constexpr int most_flips = 6;
  if (flips_ == most_flips) return [] {};
  if (flips_++ == 0) {
    moments_.emplace([this](const auto& arrays) { flip_if_due(arrays); });
    lift_bars();
  }
  flips_due_.insert(node.name());
  return [this, &node] { flips_due_.erase(node.name()); };
}

void Faults::flip_if_due(const std::function<Arrays()>& arrays) {
  if (!flips_due_.contains(SimHost::computing()->name())) return;
  const std::optional<Flip> flip = draw_flip(arrays(), world_.random);
  if (!flip) return;
  spdlog::info("bit {} flips in the {} of a block", flip->bit, flip->array);
  flips_due_.erase(SimHost::computing()->name());
  flip->strike();
}

// As an operator would now and then, or a job that needs every machine would wait for ever.
void Faults::lift_bars() {
  operator_.ask(jobs::GetCluster{}, [this](const ClusterStatus& status) {
    for (const NodeStatus& node : status.nodes) {
      if (!node.note.starts_with("barred") || node.member.state != Member::State::up) continue;
      const auto& nodes = cluster_.nodes();
      if (std::ranges::find(nodes, node.member.name, &SimNode::name)->retiring) continue;
      operator_.ask(jobs::ChangeNode{node.member.name, jobs::ChangeNode::Action::resume},
                    [](jobs::Done) {});
    }
    world_.after(20s, [this] { lift_bars(); });
  });
}

Callback Faults::damage_disk(SimNode& node) {
  disks_.damage(node, world_.random.fraction());
  return [] {};
}

Callback Faults::lose_checkpoint(SimNode& node) {
  disks_.lose_checkpoint(node);
  return kill(node);
}

bool Faults::is_replaceable(const SimNode& node) const {
  return !node.gone && !cluster_.single_machine() && !node.retiring &&
         std::ranges::count(cluster_.quorum().keepers, node.name()) == 0;
}

// Nothing tells the cluster that the old machine will never be back.
Callback Faults::replace_machine(SimNode& node) {
  Callback restart = kill(node);
  if (!is_replaceable(node) || !disks_.replace(node, {})) return restart;
  node.gone = true;
  return [this] { cluster_.start(cluster_.add_machine()); };
}

Callback Faults::drain(SimNode& node) {
  return retire_once_drained(node, [](const Callback& retire) { retire(); });
}

Callback Faults::drain_twice(SimNode& node) {
  return retire_once_drained(node, [this, name = node.name()](const Callback& retire) {
    spdlog::info("{} is drained, and is resumed for a moment", name);
    const Callback drain_again = [=, this] { when_drained(name, false, retire); };
    change_node(name, jobs::ChangeNode::Action::resume,
                [=, this] { world_.after(world_.random.up_to(300ms), drain_again); });
  });
}

// The node's disk goes with it, and the audit excuses nothing that was on it.
Callback Faults::retire_once_drained(SimNode& node, const std::function<void(Callback)>& first) {
  if (!is_replaceable(node)) return [] {};
  node.retiring = true;
  ++draining_;
  const Callback retire = [this, &node] {
    spdlog::info("{} is drained, and is thrown away", node.name());
    cluster_.destroy(node);
    --draining_;
  };
  when_drained(node.name(), false, std::bind_front(first, retire));
  return [this] { cluster_.start(cluster_.add_machine()); };
}

Callback Faults::lose_zone(SimNode& node) {
  std::vector<Callback> restarts;
  for (SimNode& other : cluster_.nodes()) {
    if (!other.gone && cluster_.zone_of(other.machine) == cluster_.zone_of(node.machine))
      restarts.push_back(empty_disk(other));
  }
  return [restarts] {
    for (const Callback& restart : restarts) restart();
  };
}

// As with a drain, the audit excuses nothing that was on its disk. A restart ends the notice.
Callback Faults::give_notice(SimNode& node) {
  if (!is_replaceable(node) || !node.node) return [] {};
  node.retiring = true;
  ++draining_;
  node.ended = [this, &node] {
    node.retiring = false;
    --draining_;
  };
  node.node->take_notice(
      [this, &node] { world_.after({}, [this, &node] { cluster_.destroy(node); }); });
  return [this] { cluster_.start(cluster_.add_machine()); };
}

void Faults::when_drained(const NodeName& name, bool asked, const Callback& drained) {
  operator_.ask(jobs::GetCluster{}, [=, this](const ClusterStatus& status) {
    const auto name_of = [](const NodeStatus& listed) { return listed.member.name; };
    const auto listed = std::ranges::find(status.nodes, name, name_of);
    if (listed != status.nodes.end() && !asked) {
      operator_.ask(jobs::ChangeNode{name, jobs::ChangeNode::Action::drain},
                    [=, this](jobs::Done) { when_drained(name, true, drained); });
    } else if (listed != status.nodes.end() && listed->note.starts_with("drained")) {
      drained();
    } else {
      world_.after(500ms, [=, this] { when_drained(name, asked, drained); });
    }
  });
}

}  // namespace adhex::sim
