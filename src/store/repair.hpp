// Keeps each piece on the machines where it belongs. A survey asks those which of this node's
// pieces they hold, and what they lack is then offered to them, a little at a time.
//
// A surplus copy is marked as leaving before the others are asked to check theirs, and a node never
// confirms a copy that is leaving. So two nodes can't each drop a piece on the other's word, even
// if their views differ.
#pragma once

#include <deque>
#include <set>

#include "store/local_copies.hpp"
#include "store/replicator.hpp"

namespace adhex::store {

class Repair {
 public:
  Repair(Host& host, LocalCopies& local, Peers& peers, Replicator& replicator, const Ring& ring);

  /// The delay lets a node that only restarts come back before its pieces are copied.
  void survey_soon();
  /// The cluster has just got a second machine.
  void make_second_copies();
  bool lacks_second_copies() const { return lacks_second_copies_; }
  /// Makes the third copy of a precious piece that was just put, unless it is soon garbage.
  void top_up(const PieceId& id);

  bool draining() const;

 private:
  struct RepairTask {
    PieceId id;
    bool urgent = false;  ///< Others are paced, to leave the links to running jobs.
  };
  struct Survey;
  bool is_taken_for_down() const;
  void survey_within(Duration delay);
  void survey();
  void ask(const std::shared_ptr<Survey>& survey, const NodeName& node, std::vector<PieceId> ids);
  void conclude(const Survey& survey);
  void enqueue(const RepairTask& task);
  void start_tasks();
  void perform(const RepairTask& task, const LocalCopies::Entry& entry, Callback done);

  Host& host_;
  LocalCopies& local_;
  Peers& peers_;
  Replicator& replicator_;
  const Ring& ring_;
  std::optional<Duration> survey_due_;
  bool lacks_second_copies_ = false;
  std::deque<RepairTask> tasks_;
  std::set<PieceId> queued_;  ///< Waiting or under way.
  std::uint64_t bytes_under_way_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::store
