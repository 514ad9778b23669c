// Holds the records of a ModelCluster to what they have saved. By docs/operating.md such a write
// may go only if an operator's order came after it and lacked it, or if the operator ends a fork
// against it. It must then be set aside. Records from before a fresh start are another cluster's.
#pragma once

#include "model_cluster.hpp"

namespace adhex::etcd::test {

class Ledger {
 public:
  explicit Ledger(ModelCluster& cluster) : cluster_(cluster) {
    cluster.on_answer = std::bind_front(&Ledger::answered, this);
  }

  /// The `accept-loss` with this mark was given with all nodes up, so it may drop nothing.
  void vouch_for(std::uint64_t mark) { vouched_.insert(mark); }

  /// If the disks of two of that life's three keepers are back, they restart in this round.
  void let_serve(const std::optional<ClusterLife>& former) {
    const auto is_one_of_three = [&](const ModelNode& node) {
      const ModelDisk& disk = node.disk;
      const auto& held = disk.member ? disk.member : disk.copy;
      return held && held->roster.cluster_life == former && held->roster.voters() <= 3 &&
             std::ranges::count(held->roster.seats, disk.identity, &Seat::disk) > 0;
    };
    if (std::ranges::count_if(cluster_.nodes, is_one_of_three) == 2) former_ = former;
  }

  /// Whether `line` has gone on by an `accept-loss` that `other` was away for.
  bool has_rashly_left(const Marks& line, const Marks& other) const {
    return std::ranges::any_of(
        line, [&](std::uint64_t mark) { return is_rash(mark) && !has(other, mark); });
  }

  /// Whether `line` has had two voters since it left `other`.
  bool has_grown_since(const Marks& line, const Marks& other) const {
    return std::ranges::any_of(
        line, [&](std::uint64_t mark) { return order_of(mark) == nullptr && !has(other, mark); });
  }

  bool was_ordered_since(const Marks& line, const Marks& other) const {
    return std::ranges::any_of(
        line, [&](std::uint64_t mark) { return order_of(mark) != nullptr && !has(other, mark); });
  }

  /// The operator ends a fork in favour of `wanted`, and moves this disk's records away.
  void move_away(const ModelDisk& disk, const Roster& wanted) {
    note_aside(disk);
    for (const auto* held : {&disk.copy, &disk.member}) {
      if (*held) aside_.insert((*held)->writes.begin(), (*held)->writes.end());
    }
    for (Saved& write : due_) {
      const bool came_later = write.founder != wanted.past.founder &&
                              write.revision > last_save(wanted.past.saves, write.founder).revision;
      write.is_unwanted |= came_later || kin_of(write.line, wanted.marks) == Kin::rival;
    }
  }

  /// Call it once all is healed.
  void close_round() {
    for (const ModelNode& node : cluster_.nodes) note_aside(node.disk);
    const Contents& served = cluster_.contents();
    for (const Saved* write : lacked_by(served)) {
      if (!write->is_unwanted && !is_dropped(*write, served.roster.marks)) note("a write is lost");
      if (!aside_.contains(write->value)) note("a write is neither served nor set aside");
    }
    std::erase_if(due_, [&](const Saved& write) {
      return !std::ranges::binary_search(served.writes, write.value);
    });
    aside_.clear();
    former_.reset();
    may_be_apart_ = false;
  }

  /// In this round, two sides may serve without knowing of each other. No write may be lost to
  /// that.
  void let_sides_part() { may_be_apart_ = true; }
  bool may_be_apart() const { return may_be_apart_; }

  void forget_all() { due_.clear(); }
  void note(const std::string& wrong) {
    if (first_wrong.empty()) first_wrong = wrong;
  }

  std::string first_wrong;
  bool may_spoil = false;  ///< No disk has been spoiled in this round.

 private:
  struct Saved {
    int value;
    Marks line;
    Duration at;
    Life founder;
    std::int64_t revision;
    bool is_unwanted = false;
  };

  static bool has(const Marks& line, std::uint64_t mark) {
    return std::ranges::count(line, mark) > 0;
  }

  const ModelSetback* order_of(std::uint64_t mark) const {
    const auto found = cluster_.etcd().find(mark);
    return found != cluster_.etcd().end() && found->second.setback ? &*found->second.setback
                                                                   : nullptr;
  }

  bool is_rash(std::uint64_t mark) const {
    const ModelSetback* order = order_of(mark);
    return order != nullptr && order->seed != Seed::backup && !vouched_.contains(mark);
  }

  bool is_dropped(const Saved& write, const Marks& line) const {
    return std::ranges::any_of(line, [&](std::uint64_t mark) {
      const ModelSetback* order = order_of(mark);
      return order != nullptr && !has(write.line, mark) &&
             !std::ranges::binary_search(order->writes, write.value) && write.at <= order->at &&
             (is_rash(mark) || order->seed == Seed::backup);
    });
  }

  /// Whether `line` has an order that did not hear of the last saves of a generation that it ended,
  /// and `other` has gone on with those. That takes a bad disk, and makes the two a fork.
  bool has_missed_saves_of(const Marks& line, const Roster& other) const {
    return !may_spoil && std::ranges::any_of(line, [&](std::uint64_t mark) {
      if (order_of(mark) == nullptr || has(other.marks, mark)) return false;
      const Saves& known = cluster_.etcd().at(mark).contents.roster.past.saves;
      return std::ranges::any_of(known, [&](const auto& last) {
        return last.second.revision < last_save(other.past.saves, last.first).revision;
      });
    });
  }

  std::vector<const Saved*> lacked_by(const Contents& held) const {
    std::vector<const Saved*> lacked;
    auto next = held.writes.begin();
    for (const Saved& write : due_) {
      while (next != held.writes.end() && *next < write.value) ++next;
      if (next == held.writes.end() || *next != write.value) lacked.push_back(&write);
    }
    return lacked;
  }

  void note_aside(const ModelDisk& disk) {
    for (const Contents& copy : disk.aside) aside_.insert(copy.writes.begin(), copy.writes.end());
  }

  void answered(const ModelNode& keeper, const Contents& held) {
    const Marks& line = held.roster.marks;
    const bool is_former = held.roster.cluster_life == former_;
    if (held.roster.is_for_saving() && !cluster_.is_quiet)
      due_.push_back({held.writes.back(), line, cluster_.world.now(), held.roster.past.founder,
                      held.roster.position.revision, is_former});
    if (held.roster.voters() > 1 && is_former) return;
    const bool is_whole = std::ranges::all_of(lacked_by(held), [&](const Saved* write) {
      return write->is_unwanted || is_dropped(*write, line) || has_rashly_left(write->line, line) ||
             has_rashly_left(line, write->line) || has_missed_saves_of(write->line, held.roster) ||
             has_missed_saves_of(line, cluster_.etcd().at(write->founder).contents.roster) ||
             may_be_apart_;
    });
    if (held.roster.voters() > 1) {
      if (!is_whole) note("two voters have answered without a write");
    } else if (!is_whole) {
      for (const ModelNode& node : cluster_.nodes) {
        const bool knows_better = node.disk.known.voters() > 1 &&
                                  is_set_back(held.roster, node.disk.known) &&
                                  kin_of(held.roster, node.disk.known) != Kin::later;
        if (knows_better && node.guard && node.guard->follows(keeper.guard->line()))
          note("a node obeys a line that has lost");
      }
    }
  }

  ModelCluster& cluster_;
  std::vector<Saved> due_;  ///< By value.
  std::set<int> aside_;
  std::set<std::uint64_t> vouched_;
  std::optional<ClusterLife> former_;
  bool may_be_apart_ = false;
};

}  // namespace adhex::etcd::test
