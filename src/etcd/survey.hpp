// Asks other nodes for their Reports, answers theirs, and tells them to start and end members.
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
    std::function<void(const NodeName& from, const Roster& known)> heard_of;
    std::function<void(const Launch&)> launched;
    std::function<void(const NodeName& from, Life life)> told_to_end;
    std::function<void(Roster)> told_to_await;
    /// See witnesses.hpp.
    std::function<void(Life life, Callback answer)> asked_to_witness;
    std::function<void(std::uint64_t number)> witnessed;
  };
  Survey(Host& host, Hooks hooks);

  /// `period` is the time since the last round of questions, which counts as silence.
  void ask(const std::set<NodeName>& nodes, Duration period);
  void tell(const NodeName& node, const Launch& launch);
  void tell_to_end(const Seat& seat);
  void tell_to_await(const NodeName& node, const Roster& roster);
  void ask_to_witness(const Seat& seat, std::uint64_t number);
  /// Ignores the answers to all questions so far, or only those of `node`.
  void forget();
  void forget(const NodeName& node) { heard_[node] = {host_.now()}; }

  /// With this node's own, and as seen from its line.
  Reports reports() const;
  Reports reports_of_all_lines() const;
  /// Those that other nodes' latest questions have shown.
  std::map<NodeName, std::uint64_t> orders() const;
  /// Those that have lately asked this node. A former keeper is in no roster, and has a copy.
  std::set<NodeName> askers() const;
  /// Those that have given this address as their own.
  std::set<NodeName> nodes_at(const std::string& address) const;
  /// For this node and its askers: how many nodes leave their questions unanswered.
  std::map<NodeName, std::size_t> missed_counts() const;
  /// How long its last answer took, or else 0.
  Duration round_trip(const NodeName& node) const;
  /// Those that have left questions unanswered for this long.
  std::set<NodeName> silent_for(Duration span) const;
  /// Those that have been silent, reading their disks or impostors for this long.
  std::set<NodeName> unready_for(Duration span) const;

  /// Either cluster.toml or the records may be out of date. So a node is tried at each address that
  /// is suggested for it, until the node itself or a view has told the right one. An answer
  /// suggests addresses for the nodes that the asker misses, since both may have moved.
  void suggest(const NodeName& node, const std::string& address);
  void introduce(const Roster& roster);
  void address_is_known(const NodeName& node);

 private:
  struct Heard {
    Duration asked{};
    std::optional<Report> report;
    Duration took{};
  };
  struct Shown {
    Duration at{};
    std::uint64_t order = 0;
  };
  struct Asked {
    Duration at{};
    std::size_t missed = 0;
  };
  /// A disk and an address. They tell apart the processes of a name that no leader has given yet.
  using Process = std::pair<std::uint64_t, std::string>;
  struct Spoken {
    Duration first{};
    Duration last{};
  };
  void receive(const NodeName& from, const Bytes& bytes);
  bool speaks_for(const NodeName& node, const Process& process);
  bool may_hide_its_keeper(const Report& report) const;
  void take(const NodeName& from, Heard heard);
  void heard_from(const NodeName& node, const std::string& address);
  void try_another_address(const NodeName& node);
  void ask_where_seen(const Roster& roster, const Bytes& question);

  Host& host_;
  Hooks hooks_;
  std::uint64_t round_;
  std::map<NodeName, Heard> heard_;
  std::map<NodeName, Shown> shown_;
  std::map<NodeName, Asked> asked_by_;
  std::map<NodeName, Duration> silence_;
  std::map<NodeName, Duration> unreadiness_;
  std::map<NodeName, std::map<Process, Spoken>> processes_;
  std::map<NodeName, std::string> told_;  ///< The address that each has last given itself.
  std::map<NodeName, std::string> seen_;  ///< By others, since the last round, of those missed.
  std::set<NodeName> addressed_;
  std::map<NodeName, std::vector<std::string>> suggested_;
  Lifetime lifetime_;
};

}  // namespace adhex::etcd
