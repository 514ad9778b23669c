#include "worker/worker.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "base/codec.hpp"
#include "base/pages.hpp"
#include "worker/epoch_worker.hpp"
#include "worker/standby.hpp"

namespace adhex::worker {
namespace {

constexpr Duration tidy_period = std::chrono::seconds(1);
/// How long an ended epoch's blocks are kept for the next, which then need not load them.
constexpr Duration blocks_kept = std::chrono::seconds(15);
/// The leader's verdict comes sooner than this.
constexpr Duration preloads_kept = std::chrono::seconds(5);
/// How long an idle node keeps freed memory for a next job.
constexpr Duration memory_kept = std::chrono::seconds(60);
/// A node that has had no order for this long is not just between two jobs.
constexpr Duration idle_after = std::chrono::seconds(2);
/// Longer than any message can be on its way.
constexpr Duration fence_kept = std::chrono::hours(1);
/// By how much an order may come before an earlier notice of the leader's.
constexpr Duration overtaking = std::chrono::seconds(1);
constexpr std::size_t most_epochs_kept = 16;

}  // namespace

class Worker::Jobs {
 public:
  Jobs(Host& host, store::Pieces& pieces) : host_(host), pieces_(host, pieces) {
    host.listen(Channel::work, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
      std::visit([&](auto message) { hear(from, std::move(message)); }, decode_work(bytes));
    }));
    host.listen(Channel::ghosts, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
      GhostPacket message = decode_ghosts(bytes);
      EpochWorker* epoch_worker = find(message.job, message.epoch);
      if (epoch_worker != nullptr) epoch_worker->local().router().hear(from, std::move(message));
    }));
    lifetime_.repeat(host, tidy_period, [this] { tidy(); });
  }

  std::vector<JobId> running() const {
    std::vector<JobId> jobs;
    for (const auto& entry : epochs_) jobs.push_back(entry.first);
    return jobs;
  }

  void fence(JobId job, Epoch epoch) {
    Ended& ended = ended_[job];
    ended.below = std::max(ended.below, epoch);
    const auto epoch_worker = epochs_.find(job);
    if (ended.blocks.empty()) ended.when = host_.now();
    if (epoch_worker == epochs_.end() || epoch_worker->second->epoch() >= epoch) return;
    ended.when = host_.now();
    // The next job's first order may overtake the leader's word that this one has made way.
    const bool replaced = last_begun_.job != job && host_.now() - last_begun_.when < overtaking;
    if (!replaced) ended.blocks = epoch_worker->second->local().blocks();
    if (ended.work.size() == most_epochs_kept) ended.work.erase(ended.work.begin());
    ended.work.push_back(epoch_worker->second->local().work());
    epochs_.erase(epoch_worker);
    if (replaced) release_memory();
  }

  void release(JobId job) {
    if (const auto ended = ended_.find(job); ended != ended_.end()) ended->second.blocks.clear();
    preloads_.erase(job);
    pieces_.drop(job);
  }

 private:
  struct Ended {
    Epoch below = 0;
    Duration when{};
    Blocks blocks;
    std::vector<EpochWork> work;
  };

  struct Expected {
    Duration when{};
    std::unique_ptr<Preloaded> blocks;
  };

  EpochWorker* find(JobId job, Epoch epoch) {
    const auto found = epochs_.find(job);
    return found != epochs_.end() && found->second->epoch() == epoch ? found->second.get()
                                                                     : nullptr;
  }

  void hear(const NodeName& from, Report report) {
    if (EpochWorker* epoch_worker = find(report.job, report.epoch))
      epoch_worker->hear(from, std::move(report));
  }

  void hear(const NodeName& from, const Order& order) {
    last_busy_ = host_.now();
    fence(order.job, order.epoch);
    Ended& ended = ended_[order.job];
    if (order.epoch < ended.below) return;
    if (!epochs_.contains(order.job) && !order.setup.empty()) begin(from, order, ended);
    if (EpochWorker* epoch_worker = find(order.job, order.epoch)) epoch_worker->obey(order);
    if (!order.dismiss) return;
    fence(order.job, order.epoch + 1);
    if (order.job_over) release(order.job);
  }

  void begin(const NodeName& parent, const Order& order, Ended& ended) {
    auto setup = decode<Setup>(order.setup);
    Blocks blocks = std::exchange(ended.blocks, {});
    const std::size_t kept = blocks.size();
    if (const auto expected = preloads_.extract(order.job))
      blocks.merge(expected.mapped().blocks->blocks(setup));
    if (order.epoch > 1) {
      spdlog::info("job {} begins epoch {} here, with {} blocks kept and {} preloaded", order.job,
                   order.epoch, kept, blocks.size() - kept);
    }
    last_begun_ = {order.job, host_.now()};
    for (const auto& [job, expected] : std::exchange(preloads_, {})) drop_for_another(job);
    make_way_for(order.job, setup);
    pieces_.request_first(order.job, setup);
    epochs_[order.job] = std::make_unique<EpochWorker>(host_, pieces_, parent, order,
                                                       std::move(setup), blocks, ended.work);
  }

  void drop_for_another(JobId job) {
    if (!epochs_.contains(job)) pieces_.drop(job);
    last_sizes_ = {};
    warm_.reset();
  }

  /// The leader takes the memory of a job that has no epoch here for free. Nor would another job
  /// fit the holes that the last one left, and it must not pay for them.
  void make_way_for(JobId job, const Setup& setup) {
    for (auto& [other, ended] : ended_) {
      if (other != job && !std::exchange(ended.blocks, {}).empty()) drop_for_another(other);
    }
    const model::Problem& problem = setup.job.problem;
    const Hash sizes = checksum(
        encode(std::tuple(setup.job.kind, problem.model, problem.steps, problem.blocks)).view());
    const bool fits = warm_ ? warm_job_ == job : last_sizes_ == sizes;
    last_sizes_ = sizes;
    warm_.reset();
    if (!fits) release_memory();
  }

  void hear(const NodeName& /*leader*/, const KeepWarm& wanted) {
    const bool holds_blocks =
        std::ranges::any_of(ended_, [](const auto& ended) { return !ended.second.blocks.empty(); });
    if (!epochs_.empty() || !preloads_.empty() || holds_blocks) return;
    if (!warm_ && last_busy_ && host_.now() - *last_busy_ < idle_after) return;
    last_busy_ = host_.now();
    warm_job_ = wanted.job;
    const std::uint64_t held = warm_ ? warm_->wanted().page_bytes : 0;
    if (held < wanted.page_bytes - wanted.page_bytes / 16 || held > 2 * wanted.page_bytes)
      warm_.emplace(host_, wanted);
  }

  void hear(const NodeName& /*leader*/, Preload preload) {
    const JobId job = preload.job;
    const auto current = epochs_.find(job);
    if (current != epochs_.end() && current->second->epoch() >= preload.epoch) return;
    if (ended_.contains(job) && ended_.at(job).below > preload.epoch) return;
    last_busy_ = host_.now();
    make_way_for(job, preload.setup);
    pieces_.request_first(job, preload.setup);
    Expected& expected = preloads_[job];
    expected.when = host_.now();
    if (!expected.blocks || !expected.blocks->covers(preload))
      expected.blocks = std::make_unique<Preloaded>(host_, pieces_, std::move(preload));
  }

  void release_memory() {
    host_.compute({release_spare_memory, [](Duration) {}});
  }

  void tidy() {
    if (last_busy_ && host_.now() - *last_busy_ > memory_kept) {
      last_busy_.reset();
      warm_.reset();
      release_memory();
    }
    for (const JobId job : running()) {
      if (epochs_[job]->abandoned()) fence(job, epochs_[job]->epoch() + 1);
    }
    for (auto& [job, ended] : ended_) {
      if (host_.now() - ended.when <= blocks_kept) continue;
      ended.blocks.clear();
      if (!epochs_.contains(job) && !preloads_.contains(job)) pieces_.drop(job);
    }
    std::erase_if(preloads_, [this](const auto& entry) {
      const bool in_vain = host_.now() - entry.second.when > preloads_kept;
      if (in_vain) pieces_.drop(entry.first);
      return in_vain;
    });
    std::erase_if(ended_,
                  [&](const auto& entry) { return host_.now() - entry.second.when > fence_kept; });
  }

  Host& host_;
  ReadAhead pieces_;
  std::map<JobId, std::unique_ptr<EpochWorker>> epochs_;
  std::map<JobId, Ended> ended_;
  std::map<JobId, Expected> preloads_;
  std::optional<WarmMemory> warm_;
  JobId warm_job_ = 0;
  struct Begun {
    JobId job = 0;
    Duration when{};
  } last_begun_;
  Hash last_sizes_;
  std::optional<Duration> last_busy_;
  Lifetime lifetime_;
};

Worker::Worker(Host& host, store::Pieces& pieces) : jobs_(std::make_unique<Jobs>(host, pieces)) {}

Worker::~Worker() = default;

std::vector<JobId> Worker::jobs() const { return jobs_->running(); }

void Worker::fence(JobId job, Epoch epoch) { jobs_->fence(job, epoch); }

void Worker::release(JobId job) { jobs_->release(job); }

}  // namespace adhex::worker
