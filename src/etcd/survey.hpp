// Asks other nodes for their Reports, answers theirs, and carries Launches.
//
// Every answer names the question that it belongs to, so a late one is never taken for news.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "etcd/roster.hpp"

namespace adhex::etcd {

class Survey {
 public:
  struct Hooks {
    std::function<Report()> own;
    std::function<void(const Roster& known)> heard_of;
    std::function<void(const Launch&)> launched;
  };
  Survey(Host& host, Hooks hooks);

  /// `period` is the time since the last round of questions, which counts as silence.
  void ask(const std::set<NodeName>& nodes, Duration period);
  void tell(const NodeName& node, const Launch& launch);
  /// Ignores the answers to all questions so far, or only those of `node`.
  void forget();
  void forget(const NodeName& node) { heard_[node] = {host_.now()}; }

  /// With this node's own.
  Reports reports() const;
  /// Those that have left questions unanswered for this long.
  std::set<NodeName> silent_for(Duration span) const;

  /// Lets the host reach a node that neither cluster.toml nor a view has named.
  void introduce(const Roster& roster);
  void address_is_known(const NodeName& node) { addressed_.insert(node); }

 private:
  struct Heard {
    Duration asked{};
    std::optional<Report> report;
  };
  void receive(const NodeName& from, const Bytes& bytes);
  void take(const NodeName& from, Heard heard);

  Host& host_;
  Hooks hooks_;
  std::uint64_t round_;
  std::map<NodeName, Heard> heard_;
  std::map<NodeName, Duration> silence_;
  std::set<NodeName> addressed_;
  Lifetime lifetime_;
};

}  // namespace adhex::etcd
