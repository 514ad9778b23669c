#include "worker/worker.hpp"

#include <map>

#include "base/pages.hpp"
#include "worker/epoch_worker.hpp"

namespace adhex::worker {
namespace {

constexpr Duration tidy_period = std::chrono::seconds(1);
/// How long an ended epoch's blocks are kept for the next, which then need not load them.
constexpr Duration blocks_kept = std::chrono::seconds(15);
/// How long an idle node keeps freed memory for a next job.
constexpr Duration memory_kept = std::chrono::seconds(60);
/// Longer than any message can be on its way.
constexpr Duration fence_kept = std::chrono::hours(1);
constexpr std::size_t most_epochs_kept = 16;

}  // namespace

class Worker::Jobs {
 public:
  Jobs(Host& host, store::Pieces& pieces) : host_(host), pieces_(pieces) {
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
    ended.blocks = epoch_worker->second->local().blocks();
    if (ended.work.size() == most_epochs_kept) ended.work.erase(ended.work.begin());
    ended.work.push_back(epoch_worker->second->local().work());
    epochs_.erase(epoch_worker);
  }

  void release(JobId job) {
    if (const auto ended = ended_.find(job); ended != ended_.end()) ended->second.blocks.clear();
  }

 private:
  struct Ended {
    Epoch below = 0;
    Duration when{};
    Blocks blocks;
    std::vector<EpochWork> work;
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
    if (!epochs_.contains(order.job) && !order.setup.empty()) {
      epochs_[order.job] = std::make_unique<EpochWorker>(
          host_, pieces_, from, order, std::exchange(ended.blocks, {}), ended.work);
      // Another job would not fit the holes that the last one left, and must not pay for them.
      const Hash sizes = epochs_[order.job]->sizes();
      if (std::exchange(last_sizes_, sizes) != sizes) release_memory();
    }
    if (EpochWorker* epoch_worker = find(order.job, order.epoch)) epoch_worker->obey(order);
    if (!order.dismiss) return;
    fence(order.job, order.epoch + 1);
    if (order.job_over) ended.blocks.clear();
  }

  void release_memory() {
    host_.compute({release_spare_memory, [](Duration) {}});
  }

  void tidy() {
    if (last_busy_ && host_.now() - *last_busy_ > memory_kept) {
      last_busy_.reset();
      release_memory();
    }
    for (const JobId job : running()) {
      if (epochs_[job]->abandoned()) fence(job, epochs_[job]->epoch() + 1);
    }
    for (auto& [job, ended] : ended_) {
      if (host_.now() - ended.when > blocks_kept) ended.blocks.clear();
    }
    std::erase_if(ended_,
                  [&](const auto& entry) { return host_.now() - entry.second.when > fence_kept; });
  }

  Host& host_;
  store::Pieces& pieces_;
  std::map<JobId, std::unique_ptr<EpochWorker>> epochs_;
  std::map<JobId, Ended> ended_;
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
