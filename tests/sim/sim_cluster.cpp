#include "sim/sim_cluster.hpp"

#include <set>

namespace adhex::sim {

SimCluster::SimCluster(World& world, const ClusterShape& shape) : world_(world), shape_(shape) {
  const int keepers = shape.machines < 3 ? 1 : shape.machines < 7 ? 3 : 5;
  for (int machine = 0; machine < shape.machines; ++machine) {
    const SimNode& first = add_machine();
    if (machine < keepers) quorum_.keepers.push_back(first.name());
    for (int more = world_.random.between(1, shape.most_nodes_per_machine); more > 1; --more) {
      add_node(first.machine);
    }
  }
  first_nodes_ = nodes_.size();
  if (shape.outside_leader) {
    quorum_.keepers = {"leader"};
    start(outside_leader_.emplace(SimNode{world_.add("leader"), "m0"}));
  }
  for (SimNode& node : nodes_) start(node);
}

SimNode& SimCluster::add_machine() { return add_node(fmt::format("m{}", nodes_.size())); }

SimNode& SimCluster::add_node(const std::string& machine) {
  SimHost& host =
      world_.add(fmt::format("n{}", nodes_.size()), world_.random.between(1, shape_.most_threads));
  host.slowness = shape_.slowness;
  machine_numbers_.emplace(machine, machine_numbers_.size());
  return nodes_.emplace_back(SimNode{host, machine});
}

std::size_t SimCluster::machines() const {
  std::set<std::string> names;
  for (const SimNode& node : nodes_) {
    if (!node.gone) names.insert(node.machine);
  }
  return names.size();
}

std::string SimCluster::zone_of(const std::string& machine) const {
  return shape_.zones == 0 ? "" : fmt::format("z{}", machine_numbers_.at(machine) % shape_.zones);
}

SimNode& SimCluster::any_node() {
  SimNode& node = nodes_[world_.random.below(nodes_.size())];
  return node.gone ? any_node() : node;
}

SimNode* SimCluster::leader() {
  for (SimNode& node : nodes_) {
    if (node.node && node.node->leads()) return &node;
  }
  return nullptr;
}

std::vector<View> SimCluster::leaders_views() const {
  if (outside_leader_) return {outside_leader_->node->view()};
  std::vector<View> views;
  for (const SimNode& node : nodes_) {
    if (node.node && node.node->view().leader == node.name()) views.push_back(node.node->view());
  }
  return views;
}

control::NodeSettings SimCluster::settings_of(const SimNode& node) const {
  control::NodeSettings settings{.address = node.name() + ":1",
                                 .machine = node.machine,
                                 .zone = zone_of(node.machine),
                                 .computes = node.name() != "leader",
                                 .single_machine = single_machine(),
                                 .expected_nodes = first_nodes_,
                                 .memory = shape_.memory,
                                 .speed = 1 / shape_.slowness,
                                 .has_memory = [&node] { return node.has_memory; }};
  for (const NodeName& keeper : quorum_.keepers) settings.seeds[keeper] = keeper + ":1";
  for (std::size_t listed = 0; shape_.lists_all && listed < first_nodes_; ++listed)
    settings.seeds[nodes_[listed].name()] = nodes_[listed].name() + ":1";
  if (shape_.tries_speeds) settings.speed_trial = [] { return true; };
  if (shape_.archive != nullptr) settings.open_archive = shape_.archive->opener(world_, node.host);
  if (shape_.uses_archive) settings.archive = "/archive";
  settings.forget_after = shape_.forget_after;
  return settings;
}

void SimCluster::start(SimNode& node) {
  if (node.node || node.gone) return;
  node.host.start();
  node.records = std::make_unique<SimRecords>(world_, node.host, quorum_);
  node.node = std::make_unique<node::Node>(node.host, *node.records, settings_of(node));
}

void SimCluster::kill(SimNode& node) {
  node.host.kill();
  node.node.reset();
  node.records.reset();
  if (node.ended) std::exchange(node.ended, {})();
}

void SimCluster::cut_power(SimNode& node) {
  node.host.lose_power();
  kill(node);
}

void SimCluster::destroy(SimNode& node) {
  cut_power(node);
  node.gone = true;
  node.host.disk().files.clear();
}

}  // namespace adhex::sim
