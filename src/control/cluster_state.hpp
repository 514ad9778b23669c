// What the leader tells every node: the members, and its latest notices about jobs. Each node keeps
// a ClusterState, from which it can bring any other node up to date, so updates spread through a
// tree.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "protocol/line.hpp"
#include "protocol/piece.hpp"
#include "protocol/view.hpp"

namespace adhex::control {

struct TreeNode {
  Member member;
  std::uint32_t slot = 0;     ///< Its place in the tree. A newcomer may take a forgotten node's.
  std::uint64_t version = 0;  ///< Of the update that last changed it.
  /// By the records, it may have pieces from the time of one machine that lack a second copy.
  bool owes_copies = false;
  bool lapsed = false;  ///< See NodeRecord.
  ADHEX_FIELDS(member, slot, version, owes_copies, lapsed)

  bool answers() const {
    return member.state == Member::State::up || member.state == Member::State::draining;
  }
};

/// Recorded facts about a job that stay true for ever, so a notice may be late or repeated.
struct JobNotice {
  JobId job = 0;
  Epoch fence = 0;  ///< The epochs below this one are over.
  /// The job's items up to (epoch, save) are garbage, but for `keep` and what is `spared`.
  Epoch epoch = 0;
  std::uint32_t save = 0;
  std::vector<ItemId> keep;
  std::uint64_t version = 0;
  Epoch spared = 0;  ///< See ItemId::is_spared().
  bool ended = false;
  ADHEX_FIELDS(job, fence, epoch, save, keep, version, spared, ended)
};

struct LeaderId {
  std::uint64_t term = 0;  ///< 0: none is known.
  NodeName name;
  std::string address;
  Line line;  ///< Terms compare only within one.
  std::string machine;
  ADHEX_FIELDS(term, name, address, line, machine)
};

/// All that changed in the leader's term after version `since`, up to `version`.
struct StateUpdate {
  LeaderId leader;
  std::uint64_t since = 0;
  std::uint64_t version = 0;
  bool single_machine = false;
  Duration silence{};
  std::vector<TreeNode> nodes;
  std::vector<JobNotice> notices;
  ClusterLife life;
  ADHEX_FIELDS(leader, since, version, single_machine, silence, nodes, notices, life)
};

class ClusterState {
 public:
  /// Returns the part of `update` that was news, or nothing if it was old or left a gap.
  std::optional<StateUpdate> apply(const StateUpdate& update);
  /// What a state at (term, version) lacks.
  StateUpdate since(std::uint64_t term, std::uint64_t version) const;

  const LeaderId& leader() const { return head_.leader; }
  std::uint64_t version() const { return head_.version; }
  const ClusterLife& life() const { return head_.life; }
  bool single_machine() const { return head_.single_machine; }
  Duration silence() const { return head_.silence; }
  const std::vector<TreeNode>& nodes() const { return nodes_; }
  /// Null if there is none of this name.
  const TreeNode* find(const NodeName& name) const;
  View view() const;

  struct Neighbours {
    NodeName parent;  ///< Empty for the leader.
    std::vector<NodeName> children;
  };
  /// The tree has the leader at its root, and skips members that do not answer.
  Neighbours neighbours(const NodeName& name) const;

 private:
  void pin(const TreeNode& tree_node);
  void pin(const JobNotice& notice);

  StateUpdate head_;             ///< Without nodes and notices.
  std::vector<TreeNode> nodes_;  ///< Sorted by name.
  std::deque<JobNotice>
      notices_;  ///< The latest few. The store's own reviews make up for the rest.
};

}  // namespace adhex::control
