// Drivers that compute nothing. A job moves at the pace of its slowest node, whose threads the
// jobs on it share evenly; it saves at fixed times, and reports the nodes that can't be heard.
#pragma once

#include <map>
#include <set>

#include "control/local_services.hpp"
#include "control/timing.hpp"
#include "driver/drivers.hpp"
#include "placement/planner.hpp"
#include "protocol/ring.hpp"
#include "sim/sim_host.hpp"

namespace adhex::node {

/// What all the pretence shares, and what tests look at.
struct Stage {
  using RunId = std::pair<JobId, const void*>;
  using Wants = std::map<RunId, double>;
  struct Start {
    Duration time;
    Assignment assignment;
  };
  std::map<JobId, std::vector<Start>> starts;
  /// The threads that each running epoch wants on each node.
  std::map<NodeName, Wants> wants;
  std::set<Hash> missing_inputs;
  std::set<JobId> unsound;
  std::set<JobId> seem_done;          ///< They show 100% all along.
  std::set<JobId> unsaved;            ///< They can't save.
  std::set<JobId> crowded;            ///< They stand still for lack of room on the disks.
  bool counts_beats = false;          ///< In positions, as a forward run does.
  std::vector<JobId> on_one_machine;  ///< Some piece of each of these is. 0 stands for inputs.
  std::set<ItemId> items_on_one_machine;
  std::size_t their_copies = 1;
  std::set<NodeName> short_of_memory;  ///< Jobs fail there.
  std::set<NodeName> hanging;          ///< So do they there.
  std::set<NodeName> without_memory;   ///< The node's self-check fails.
  std::set<NodeName> other_models;     ///< They start with other versions.
  Awake awake;                         ///< What every job finds.
  store::Fetched::Status pieces = store::Fetched::Status::found;  ///< What each search finds.
  Lack lack = Lack::none;                                         ///< What each driver says.
  std::set<JobId> stranded;                                       ///< Theirs say that instead.
  std::set<NodeName> stuck;                                       ///< Jobs stand still there.
  Bytes state;                                                    ///< That of every save.
  Duration save_every = 1s;
  bool inherits = false;     ///< Whether saves name an item of the epoch before.
  bool drifts = false;       ///< If so, an epoch that began on one machine can't save.
  Duration restart_takes{};  ///< For which a job stands still in each later epoch.
  double duty = 1;  ///< The part of the time in which a job on several nodes waits for no ghosts.
  double core_seconds = 0;  ///< Of work done so far.
};

class FakeServices final : public control::LocalServices {
 public:
  FakeServices(sim::World& world, Host& host, Stage& stage);
  ~FakeServices() override;

  bool has_blocks() const override { return !stage_.wants[host_.name()].empty(); }
  void describe(control::Offer& offer) const override;
  void set_view(std::shared_ptr<const View> view) override { view_ = std::move(view); }
  void obey(const control::JobNotice& notice) override { notices[notice.job] = notice; }
  void start(const Assignment& assignment) override;
  void end(JobId job) override;
  void stop_fit(JobId job) override { runs_.at(job).stop = true; }
  void allow_steps(JobId /*job*/) override {}
  void rewrite_maps(JobId /*job*/) override {}
  void start_saving(JobId job) override {
    if (!stage_.drifts) runs_.at(job).yield = "a second machine has joined";
  }
  void yield(JobId job, const std::string& cause, std::optional<Duration> within) override;
  std::vector<RunningJob> running() const override;
  void find_inputs(const std::string& owner, const std::vector<Hash>& contents,
                   std::function<void(std::vector<Hash>)> done) override;
  void find_lost(std::vector<PieceId> /*pieces*/,
                 std::function<void(store::Fetched::Status)> done) override {
    done(stage_.pieces);
  }
  void count_copies(std::vector<PieceId> pieces, bool thorough,
                    std::function<void(const store::Counted&)> done) override;
  void forget_jobs() override { ++times_forgotten; }
  store::Shortfall shortfall() const override {
    return {view_ ? layout(view_->members) : 0, stage_.on_one_machine.size()};
  }
  store::Holdings review() override { return held; }
  void collect(const store::Holdings& garbage) override { collected = garbage; }
  void run_errand(const NodeName& /*leader*/, const control::ArchiveOrder& /*order*/) override {
    ++errands;
  }

  driver::Leadership* leadership = nullptr;
  std::uint64_t free_disk = std::uint64_t{1} << 40;
  std::map<JobId, std::uint64_t> checkpoints;
  std::uint64_t disk = 0;
  std::uint64_t room = 0;
  std::uint64_t yieldable = 0;
  std::optional<std::uint64_t> removable;
  control::Copies copies = control::Copies::two;
  std::map<JobId, control::JobNotice> notices;
  int times_forgotten = 0;
  int errands = 0;
  store::Holdings held;
  store::Holdings collected;

 private:
  struct Run {
    Assignment assignment;
    control::Demand demand;
    std::vector<control::Weight> weights;
    std::vector<double> most_threads;  ///< That it could use on each node.
    Standing standing;
    std::uint32_t saves = 0;
    Duration saved_at{};
    Duration moved_at{};
    Duration ready_at{};
    bool recording = false;
    bool over = false;
    bool stop = false;
    std::string yield;
    Duration deadline = Duration::max();
  };
  void tick(JobId job, Epoch epoch);
  void advance(Run& run);
  void use_threads(Run& run, double evaluation_seconds);
  void save(Run& run);
  void conclude(Run& run, const std::optional<Trouble>& trouble);
  /// Of the last two machines that are up, and in two zones if it can be.
  VoucherPair vouchers() const;
  void vouch(const Run& run, const Manifest& manifest);
  void release_threads(const Run& run);
  std::vector<Trouble::Silence> silences(const Run& run) const;

  sim::World& world_;
  Host& host_;
  Stage& stage_;
  std::shared_ptr<const View> view_;
  std::map<JobId, Run> runs_;
  Lifetime lifetime_;
};

}  // namespace adhex::node
