// Forgets nodes that have been down for long, so that a fleet can turn over without an operator.
//
// It does so only while they can hold nothing that is needed: all that the kept jobs need is on
// nodes that answer, with all its copies, and no job waits for more nodes. Nothing is deleted, and
// a forgotten node that returns joins again.
#pragma once

#include "leader/piece_search.hpp"
#include "membership/copy_watch.hpp"

namespace adhex::leader {

class DeadNodes {
 public:
  struct Parts {
    Host& host;
    const control::NodeSettings& settings;
    const Records& records;
    control::LocalServices& services;
    membership::MemberTable& members;
    const membership::CopyWatch& copy_watch;
    const queues::JobTable& job_table;
    queues::ResultReader& results;
  };
  explicit DeadNodes(Parts parts);

  const Parts& parts() const { return context_; }

 private:
  void tick();
  bool is_absent(const NodeName& name, const membership::MemberEntry& node) const;
  std::vector<NodeName> long_dead() const;
  void vacate_places();
  bool is_calm() const;

  Parts context_;
  Duration period_;
  std::set<NodeName> absent_;  ///< At the last tick.
  PieceSearch search_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
