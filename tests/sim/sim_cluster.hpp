// A cluster of the real control::Node on simulated hosts.
#pragma once

#include <deque>

#include "node/node.hpp"
#include "sim/sim_archive.hpp"
#include "sim/sim_records.hpp"

namespace adhex::sim {

struct ClusterShape {
  int machines = 1;
  int most_nodes_per_machine = 1;
  int most_threads = 1;
  /// As in `adhex run`: one more host, which computes nothing and never fails, keeps the records.
  bool outside_leader = false;
  std::uint64_t memory = std::uint64_t{4} << 30;  ///< Of each node.
  double slowness = 1;  ///< Stretches tiny jobs over the seconds in which faults happen.
  SimArchive* archive = nullptr;
  int zones = 0;           ///< The machines are dealt into them.
  bool lists_all = false;  ///< The cluster's file names all first nodes, and not just the keepers.
  bool tries_speeds = false;  ///< See membership/speed_trials.hpp.
  bool uses_archive =
      false;  ///< `archive` is the cluster's own, and not only for jobs that name it.
  Duration forget_after = control::NodeSettings().forget_after;
};

struct SimNode {
  SimHost& host;
  std::string machine;
  bool retiring = false;   ///< It is being drained, to be thrown away.
  bool gone = false;       ///< For good, with its disk.
  bool has_memory = true;  ///< What its self-check finds.
  std::unique_ptr<SimRecords> records;
  std::unique_ptr<node::Node> node;  ///< Null while it is not running.
  Callback ended;                    ///< Runs once, when its process next ends.

  const NodeName& name() const { return host.name(); }
};

class SimCluster {
 public:
  SimCluster(World& world, const ClusterShape& shape);

  World& world() { return world_; }
  const ClusterShape& shape() const { return shape_; }
  Quorum& quorum() { return quorum_; }
  std::deque<SimNode>& nodes() { return nodes_; }
  bool single_machine() const { return shape_.machines == 1; }
  /// Those that are not gone.
  std::size_t machines() const;
  std::string zone_of(const std::string& machine) const;
  SimNode& any_node();
  /// A node that believes that it leads, or null.
  SimNode* leader();
  /// The views of all that believe that they lead, the outside leader included.
  std::vector<View> leaders_views() const;

  SimNode& add_machine();
  /// Each does nothing if it is so already.
  void start(SimNode& node);
  void kill(SimNode& node);
  void cut_power(SimNode& node);
  /// For good, with its disk.
  void destroy(SimNode& node);

 private:
  control::NodeSettings settings_of(const SimNode& node) const;
  SimNode& add_node(const std::string& machine);

  World& world_;
  ClusterShape shape_;
  Quorum quorum_;
  std::deque<SimNode> nodes_;
  std::optional<SimNode> outside_leader_;
  std::map<std::string, std::size_t> machine_numbers_;
  std::uint32_t first_nodes_ = 0;
};

}  // namespace adhex::sim
