// A parent's side of the tree of a job's nodes: it passes orders down, keeps the latest report of
// each child, and notices a child that falls silent.
#pragma once

#include <vector>

#include "protocol/orders.hpp"

namespace adhex {

/// The first place of the children of `place`, among so many nodes, and the one after their last.
std::pair<std::size_t, std::size_t> children_places(std::size_t nodes, std::size_t place);
/// The children of the node at `place` in the placement.
std::vector<NodeName> children_of(const Placement& placement, std::size_t place);

/// When a stage, or its totals, are sent again to a node that has not said that it has them. A
/// large one waits longer each time, so that its copies never come faster than they are taken.
class Repeats {
 public:
  /// If so, it counts as sent.
  bool is_due(Duration now, std::uint32_t stage, std::size_t bytes);

 private:
  std::uint32_t stage_ = 0;
  Duration sent_{};
  Duration pause_{};
};

class Branches {
 public:
  /// The job has so many `nodes`. If they are many, a first report may wait for a cold path.
  Branches(Host& host, const std::vector<NodeName>& children, Duration silence,
           std::size_t nodes = 1);

  /// `order` has its setup and stage; each child gets them only if it still needs them.
  void send(const Order& order);
  /// Returns whether this is the child's first report with the totals of its stage.
  bool hear(const NodeName& child, Report report);

  /// Merges the children's reports into `report`, and adds the children that have been silent.
  void merge_into(Report& report) const;
  /// The same for one child, on its own.
  Report only_report() const;

  /// Starts the count of silence anew: this node itself has not been listening.
  void forgive();

 private:
  struct Child {
    NodeName name;
    Duration heard;
    bool may_be_cold = false;
    Duration next_setup{};
    std::optional<Report> report;
    Repeats stages;
  };
  Report report_of(const Child& child) const;

  Host& host_;
  Duration silence_;
  std::vector<Child> children_;
};

/// Tells a periodic tick whether it came so late that this node must have been paused or starved.
class LateTicks {
 public:
  explicit LateTicks(Duration now) : last_(now) {}
  bool was_absent(Duration now) { return now - std::exchange(last_, now) > 4 * order_period; }

 private:
  Duration last_;
};

}  // namespace adhex
