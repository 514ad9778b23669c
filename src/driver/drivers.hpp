// The drivers that run on this node, one for each job whose placement names it first. A driver
// orders its job's stages, adds up the blocks' sums, and asks for saves to be recorded. It is not
// on the path of a step and carries no array.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "protocol/assignment.hpp"
#include "protocol/awake.hpp"
#include "protocol/vouchers.hpp"

namespace adhex::driver {

/// How drivers reach the leader. Each call is retried, across changes of leader, until it is
/// answered or the epoch has ended. A driver has at most one record() unanswered, and says nothing
/// more after finish(), give_up() or report().
class Leadership {
 public:
  virtual ~Leadership() = default;
  /// `recorded` runs once the records hold the save, which they take only in its own epoch.
  virtual void record(JobId job, const Progress& progress, Callback recorded) = 0;
  virtual void finish(JobId job, Epoch epoch, const Outcome& outcome) = 0;
  /// To go with the next record() or finish().
  virtual void note(JobId job, Epoch epoch, const Awake& awake) = 0;
  /// Likewise: who holds the items that it names for the first time.
  virtual void vouch(JobId /*job*/, Epoch /*epoch*/, const ItemVouchers& /*vouchers*/) {}
  /// Pauses, but not beside a record(). `resumed` runs once the records hold the job with its true
  /// cotangents.
  virtual void show(JobId job, Epoch epoch, const Outcome& shown,
                    std::function<void(Inputs)> resumed) = 0;
  /// Refuses the job for good.
  virtual void give_up(JobId job, Epoch epoch, const std::string& reason) = 0;
  /// Has the leader look into these. It ends the epoch only if it finds a node or a link at fault.
  /// This call is not retried.
  virtual void suspect(JobId job, Epoch epoch, const std::vector<Trouble::Silence>& silences) = 0;
  /// Asks for a new epoch.
  virtual void report(JobId job, Epoch epoch, const Trouble& trouble) = 0;
  /// Keeps it for the job's next driver. This call is not retried, and may follow report().
  virtual void keep(const TimelineCopy& /*copy*/) {}
};

class Drivers {
 public:
  Drivers(Host& host, Leadership& leadership);
  ~Drivers();

  /// Replaces the job's driver of an earlier epoch. A repeat is ignored. Never call it twice for
  /// one epoch across a restart of the node: a new incarnation needs a new epoch.
  void start(const Assignment& assignment);
  /// Ends the job's driver, if any, and has its workers drop their blocks.
  void end(JobId job);
  /// Ends a fit at its last finished iteration. Repeat it after each start().
  void stop_fit(JobId job);
  /// Has the maps and other registers that saves reuse written again, at the next chance.
  void rewrite_maps(JobId job);
  /// Has the driver report a Trouble with this cause once its blocks stand at a recorded save, or
  /// else `within` this time. Without that it stays, if it can't save. It may be repeated.
  void yield(JobId job, const std::string& cause, std::optional<Duration> within);
  void start_saving(JobId job);
  /// Ends Assignment::withholds_steps.
  void allow_steps(JobId job);

  std::vector<RunningJob> running() const;

 private:
  class Jobs;
  std::unique_ptr<Jobs> jobs_;
};

}  // namespace adhex::driver
