// Counts the rounds that each block computes, and holds them to the bound of docs/promises.md.
//
// When an epoch goes on from a save, what was computed since that save is struck off the count.
// What stands may not pass the calm run's rounds, plus one segment for each save in reverse that
// was gone on from. An epoch without the memory for the saved schedule may do the rounds from each
// saved checkpoint to the next as a calm run in its own room would.
#pragma once

#include <functional>
#include <map>

#include "protocol/assignment.hpp"
#include "sweep/observer.hpp"

namespace adhex::sim {

class WorkAudit {
 public:
  /// Of blocks that went on from a saved step.
  struct Counts {
    std::size_t resumed = 0;
    std::size_t short_of_room = 0;
    std::size_t left_for_later = 0;  ///< Their beat had no team, and began again in a later batch.
  };

  /// It sees all blocks of the process, until a later one is made.
  WorkAudit(std::function<void(const std::string&)> violated,
            std::function<void(JobId, Epoch)> computed);
  WorkAudit(const WorkAudit&) = delete;
  WorkAudit& operator=(const WorkAudit&) = delete;
  ~WorkAudit();

  /// The assignment as the records have it.
  void begin_epoch(Assignment assignment);
  /// The job has given up saved pieces, so what it has computed so far counts for nothing.
  void fall_back(JobId id, Epoch epoch) { fallen_back_[id] = epoch; }
  const Counts& counts() const { return counts_; }

 private:
  /// What one epoch does of a block's beat.
  struct Part {
    int first_tick;
    schedule::Shape shape;
    std::uint64_t most_rounds;  ///< That may stand at the end of the beat.
  };
  struct Tally {
    Epoch epoch = 0;
    std::vector<Part> parts;
    std::vector<int> ticks;  ///< Of each round that stands, in order.
  };
  /// The job, the evaluation, the beat, and the block's lowest corner.
  using Key = std::tuple<JobId, int, int, Index>;

  void count(const sweep::ComputedRound& round);
  void check_start(const Assignment& epoch, const sweep::ComputedRound& round);
  void begin_part(Tally& tally, const Assignment& epoch, const sweep::Forward& beat);

  std::function<void(const std::string&)> violated_;
  std::function<void(JobId, Epoch)> computed_;  ///< Hears of each round that is counted.
  std::function<void(const sweep::ComputedRound&)> outer_observer_;
  std::map<std::pair<JobId, Epoch>, Assignment> epochs_;
  std::map<JobId, Epoch> fallen_back_;
  std::map<Key, Tally> tallies_;
  Counts counts_;
};

}  // namespace adhex::sim
