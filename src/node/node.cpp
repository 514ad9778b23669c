#include "node/node.hpp"

#include <algorithm>
#include <utility>

#include "archive/porter.hpp"
#include "model/equation.hpp"
#include "node/agent.hpp"
#include "store/node_store.hpp"
#include "worker/worker.hpp"

namespace adhex::node {

class Node::Parts final : public control::LocalServices {
 public:
  Parts(Host& host, Records& records, const control::NodeSettings& settings)
      : host_(host),
        records_(records),
        made_with_one_machine_(settings.single_machine),
        agent_(host, records, settings, *this),
        store_(
            agent_.monitored_host(),
            {std::bind_front(&Agent::may_read, &agent_),
             std::bind_front(&Agent::fetch_job, &agent_),
             std::bind_front(&Agent::fetch_view, &agent_),
             std::bind_front(&Agent::report_copies, &agent_),
             settings.archive.empty() ? store::Recall() : std::bind_front(&Agent::recall, &agent_),
             [&records] { return records.health(); }}),
        porter_(host, store_, settings.open_archive) {
    forget_jobs();
    if (made_with_one_machine_) store_.set_made_with_one_machine();
    if (settings.most_piece_bytes) store_.limit_to(*settings.most_piece_bytes);
  }

  Agent& agent() { return agent_; }

  void take_notice(const Callback& handed_over, Duration length) {
    agent_.take_notice(length);
    store_.take_notice();
    wait_for_hand_over(handed_over);
  }

  void describe(control::Offer& offer) const override {
    for (const model::Equation* equation : model::equations()) {
      offer.equations[equation->info().name] = equation->info().version;
    }
    offer.capacity.free_disk = store_.room();
    offer.capacity.checkpoints = store_.checkpoints();
    offer.capacity.disk = store_.most_room();
    offer.capacity.room = store_.room_for_results();
    offer.capacity.yieldable = store_.yieldable();
    offer.capacity.yieldable_to_saves = store_.yieldable_to_saves();
    offer.capacity.removable = store_.removable();
    if (made_with_one_machine_ && store_.lacks_second_copies())
      offer.copies = control::Copies::second_due;
    const View& view = agent_.view();
    if (view.term == 0 ? made_with_one_machine_ : view.single_machine)
      offer.copies = control::Copies::one;
    offer.drained = store_.drained() && !has_blocks();
  }

  bool has_blocks() const override { return !worker_->jobs().empty(); }

  void set_view(std::shared_ptr<const View> view) override { store_.set_view(std::move(view)); }

  void forget_jobs() override {
    drivers_ = std::make_unique<driver::Drivers>(host_, agent_.leadership());
    worker_ = std::make_unique<worker::Worker>(agent_.monitored_host(), store_);
  }

  /// Every node hears of every job, so the worker is told only of its own.
  void obey(const control::JobNotice& notice) override {
    if (std::ranges::count(worker_->jobs(), notice.job) > 0)
      worker_->fence(notice.job, notice.fence);
    if (notice.ended) worker_->release(notice.job);
    store_.keep_only(notice.job, notice.epoch, notice.save, notice.keep, notice.spared);
  }

  void start(const Assignment& assignment) override { drivers_->start(assignment); }
  void end(JobId job) override { drivers_->end(job); }
  void stop_fit(JobId job) override { drivers_->stop_fit(job); }
  void rewrite_maps(JobId job) override { drivers_->rewrite_maps(job); }
  void start_saving(JobId job) override { drivers_->start_saving(job); }
  void allow_steps(JobId job) override { drivers_->allow_steps(job); }
  void yield(JobId job, const std::string& cause, std::optional<Duration> within) override {
    drivers_->yield(job, cause, within);
  }
  std::vector<RunningJob> running() const override { return drivers_->running(); }

  void find_inputs(const std::string& owner, const std::vector<Hash>& contents,
                   std::function<void(std::vector<Hash>)> done) override {
    store_.find_inputs(owner, contents, std::move(done));
  }
  void find_lost(std::vector<PieceId> pieces,
                 std::function<void(store::Fetched::Status)> done) override {
    store_.find_lost(std::move(pieces), std::move(done));
  }
  void count_copies(std::vector<PieceId> pieces, bool thorough,
                    std::function<void(const store::Counted&)> done) override {
    store_.count_copies(std::move(pieces), thorough, std::move(done));
  }
  store::Shortfall shortfall() const override { return store_.shortfall(); }
  store::Holdings review() override { return store_.review(); }
  void collect(const store::Holdings& garbage) override { store_.collect(garbage); }

  void run_errand(const NodeName& leader, const control::ArchiveOrder& order) override {
    porter_.receive(leader, order);
  }

 private:
  void wait_for_hand_over(const Callback& handed_over) {
    const bool has_seat = std::ranges::count(records_.health().keepers, host_.name()) > 0;
    const bool has_work = !worker_->jobs().empty() || !drivers_->running().empty();
    const bool is_awaited = agent_.owes_copies() && !agent_.view().single_machine;
    if (store_.has_handed_over() && !has_seat && !has_work && !is_awaited) return handed_over();
    host_.after(std::chrono::milliseconds(50),
                lifetime_.bind([=, this] { wait_for_hand_over(handed_over); }));
  }

  Host& host_;
  const Records& records_;
  bool made_with_one_machine_;
  Agent agent_;
  store::NodeStore store_;
  archive::Porter porter_;
  std::unique_ptr<worker::Worker> worker_;
  std::unique_ptr<driver::Drivers> drivers_;
  Lifetime lifetime_;
};

Node::Node(Host& host, Records& records, const control::NodeSettings& settings)
    : parts_(std::make_unique<Parts>(host, records, settings)) {}

Node::~Node() = default;

const View& Node::view() const { return parts_->agent().view(); }

void Node::take_notice(const Callback& handed_over, Duration length) {
  parts_->take_notice(handed_over, length);
}

bool Node::has_leader() const { return parts_->agent().has_leader(); }

void Node::introduce(const NodeName& node, const std::string& address) {
  parts_->agent().introduce(node, address);
}

bool Node::leads() const { return parts_->agent().leads(); }

}  // namespace adhex::node
