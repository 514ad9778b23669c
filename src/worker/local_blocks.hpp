// A job's blocks on one node, for one epoch. Each runs on the compute pool whenever what it asked
// for has come; no block waits for any but its neighbours.
#pragma once

#include <map>
#include <memory>

#include "base/fingerprint.hpp"
#include "base/memory_ceiling.hpp"
#include "worker/block_tasks.hpp"
#include "worker/router.hpp"
#include "worker/save_io.hpp"
#include "worker/stage_totals.hpp"

namespace adhex::worker {

/// What a node has of one block. Its inputs and buffers may serve the next epoch.
struct KeptBlock {
  std::shared_ptr<sweep::Block> block;
  bool running = false;  ///< It has, or may yet get, a task.
  bool broken = false;   ///< A task has failed, or never ended.
  Callback freed;        ///< For the next epoch, which waits for the last one's task to end.
};
/// By their place in the placement.
using Blocks = std::map<std::size_t, std::shared_ptr<KeptBlock>>;

class LocalBlocks {
 public:
  /// Takes over those of `earlier` that stay here. `changed` is called when there is news for the
  /// driver. `setup` and `clock` must outlive it.
  LocalBlocks(Host& host, ReadAhead& pieces, JobId job, Epoch epoch, const Setup& setup,
              const timeline::JobClock& clock, const Blocks& earlier, Callback changed);
  ~LocalBlocks();

  void begin(Stage stage);
  std::uint32_t stage() const { return stage_; }
  void set_save_plan(const sweep::SavePlan& plan);
  /// Blocks wait once they have handed over this save, until another number is given.
  void halt_at(std::uint32_t save);

  void seek_flip() { tasks_->seek_flip(); }

  Router& router() { return router_; }
  SaveIo& save_io() { return save_io_; }
  /// Of the stage that has begun.
  StageTotals& totals() { return *totals_; }

  /// Gives it a fault, and returns false, if a bit has flipped in the node's copies of the job or
  /// in the stage's ops. Each block checks its own copy.
  bool check_job();
  /// The same of the settled totals.
  bool check_totals();

  /// Measures the pace since the last call.
  void tick();
  /// Without the totals.
  Report report() const;
  /// What the blocks have done, and what they have waited for.
  timeline::Reading reading();
  bool is_finishing() const { return position_.phase == Phase::finishing; }

  /// The blocks that a later epoch can use again.
  Blocks blocks() const;
  /// What they have computed so far.
  EpochWork work() const;

 private:
  BlockTasks::Listeners listeners();
  void take_over(std::size_t index);
  void start(std::size_t index);
  void resume(std::size_t index);
  void stopped(std::size_t index, const BlockTasks::Stop& stop);
  void finish(std::size_t index);
  void give_up_task();
  bool check_ops();
  void note_fault(const Fault& fault);
  bool note_check(bool passed, const char* failure = changed_job_message);
  void serve(std::size_t index, const sweep::Request& request);

  Lifetime lifetime_;
  Host& host_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  Callback changed_;
  MemoryCeiling ceiling_{setup_.job.resources.memory_per_node};
  std::shared_ptr<const model::Problem> problem_;
  std::shared_ptr<Blocks> slots_ = std::make_shared<Blocks>();
  std::shared_ptr<std::vector<bool>> here_ = std::make_shared<std::vector<bool>>();  ///< By id.
  std::shared_ptr<model::TapePool> tape_pool_ = std::make_shared<model::TapePool>();
  std::shared_ptr<BlockTasks> tasks_;
  Router router_;
  SaveIo save_io_;

  std::uint32_t stage_ = 0;
  int first_tick_ = 0;
  Position position_;
  std::shared_ptr<const std::vector<sweep::Ops>> ops_;  ///< For each team.
  std::uint64_t job_fingerprint_ = 0;
  std::uint64_t ops_fingerprint_ = 0;
  std::size_t unfinished_ = 0;
  sweep::SavePlan save_plan_;
  std::uint32_t halt_ = 0;
  std::vector<Callback> halted_;  ///< Each lets one block go on.
  std::unique_ptr<StageTotals> totals_;
  std::optional<Fault> fault_;

  timeline::Level in_stage_;  ///< 1 while any block is unfinished.
  timeline::Level on_disk_;   ///< The blocks whose requests the store has yet to answer.
  Duration began_;
  Duration advanced_ = began_;  ///< Or was last told to wait.
  Tallies at_last_tick_;
  Duration last_tick_;
  struct Recent {
    double cell_steps = 0;
    double kernel = 0;  ///< The seconds that they took.
    double busy = 0;
    double elapsed = 0;
  } recent_;
};

}  // namespace adhex::worker
