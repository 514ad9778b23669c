// The parts of a node that do the work, as its agent sees them: the store, the worker and the
// drivers. Tests of the control plane put a fake in their place.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "control/messages.hpp"
#include "protocol/assignment.hpp"
#include "store/store.hpp"

namespace adhex::control {

class LocalServices {
 public:
  virtual ~LocalServices() = default;

  /// Fills in the equations, the free disk, and whether all blocks and pieces are handed on.
  virtual void describe(Offer& offer) const = 0;
  virtual void set_view(std::shared_ptr<const View> view) = 0;
  /// Whether any job runs blocks here.
  virtual bool has_blocks() const = 0;
  /// Drops all drivers, blocks and fences.
  virtual void forget_jobs() = 0;
  /// Drops the blocks and pieces that `notice` says are of no more use.
  virtual void obey(const JobNotice& notice) = 0;

  // See driver::Drivers.
  virtual void start(const Assignment& assignment) = 0;
  virtual void end(JobId job) = 0;
  virtual void stop_fit(JobId job) = 0;
  virtual void rewrite_maps(JobId job) = 0;
  virtual void start_saving(JobId job) = 0;
  virtual void allow_steps(JobId job) = 0;
  virtual void yield(JobId job, const std::string& cause, std::optional<Duration> within) = 0;
  virtual std::vector<RunningJob> running() const = 0;

  // See store::NodeStore.
  virtual void find_inputs(const std::string& owner, const std::vector<Hash>& contents,
                           std::function<void(std::vector<Hash> missing)> done) = 0;
  virtual void find_lost(std::vector<PieceId> pieces,
                         std::function<void(store::Fetched::Status)> done) = 0;
  virtual void count_copies(std::vector<PieceId> pieces, bool thorough,
                            std::function<void(const store::Counted&)> done) = 0;
  virtual store::Shortfall shortfall() const = 0;
  virtual store::Holdings review() = 0;
  virtual void collect(const store::Holdings& garbage) = 0;

  /// See archive::Porter.
  virtual void run_errand(const NodeName& leader, const ArchiveOrder& order) = 0;
};

}  // namespace adhex::control
