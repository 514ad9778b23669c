#include "worker/epoch_worker.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::worker {

EpochWorker::EpochWorker(Host& host, ReadAhead& pieces, NodeName parent, const Order& order,
                         Setup setup, const Blocks& earlier, std::vector<EpochWork> earlier_work)
    : host_(host),
      parent_(std::move(parent)),
      order_{.job = order.job, .epoch = order.epoch, .setup = order.setup},
      setup_(std::move(setup)),
      place_(std::ranges::find(setup_.placement.nodes, host.name()) -
             setup_.placement.nodes.begin()),
      branches_(host, children_of(setup_.placement, place_), setup_.silence,
                setup_.placement.nodes.size()),
      clock_(host, order.clock),
      local_(host, pieces, order.job, order.epoch, setup_, clock_, earlier,
             [this] { report_news(); }),
      sampler_(host, setup_.placement, place_, clock_, local_),
      earlier_work_(std::move(earlier_work)),
      last_order_(host.now()),
      late_(host.now()) {
  lifetime_.repeat(host, order_period, [this] { tick(); });
}

void EpochWorker::obey(const Order& order) {
  last_order_ = host_.now();
  clock_.hear(order.clock);
  summed_ = std::max(summed_, order.summed);
  if (order.stage_number < order_.stage_number && !order.dismiss) return;
  const bool new_stage = order.stage_number > order_.stage_number && !order.stage.empty();
  const bool seeks_flip = order.seeks_flip && !std::exchange(order_.seeks_flip, true);
  const bool news = new_stage || seeks_flip || order.dismiss ||
                    order.save_plan != order_.save_plan || order.halt != order_.halt;
  order_.halt = order.halt;
  order_.save_plan = order.save_plan;
  order_.recorded = std::max(order_.recorded, order.recorded);
  order_.dismiss = order.dismiss;
  order_.job_over = order.job_over;
  if (new_stage) {
    order_.stage = order.stage;
    order_.stage_number = order.stage_number;
  }
  if (news) pass_order_down();
  if (seeks_flip) local_.seek_flip();
  local_.halt_at(order_.halt);
  local_.set_save_plan(order_.save_plan);
  local_.save_io().forget_up_to(order_.recorded);
  if (new_stage) local_.begin(decode<Stage>(order.stage));
}

void EpochWorker::pass_order_down() {
  order_.clock = clock_.now();
  branches_.send(order_);
}

void EpochWorker::hear(const NodeName& child, Report report) {
  sampler_.pass_on(std::exchange(report.samples, {}));
  sweep::PackedTotals totals = std::exchange(report.totals, {});
  const bool is_current = report.stage == local_.stage();
  if (branches_.hear(child, std::move(report)) && is_current)
    local_.totals().add(std::move(totals));
  report_news();
}

void EpochWorker::tick() {
  if (late_.was_absent(host_.now())) {
    branches_.forgive();
    local_.router().forgive();
    last_order_ = host_.now();
  }
  sampler_.tick();
  local_.tick();
  local_.router().chase();
  pass_order_down();
  Report report = gather();
  if (host_.now() - last_order_ > setup_.silence)
    report.silences.push_back({host_.name(), parent_});
  send(std::move(report));
}

Report EpochWorker::gather() {
  Report report = local_.report();
  report.job = order_.job;
  report.epoch = order_.epoch;
  if (report.stage == 1) report.earlier_work = earlier_work_;
  for (EpochWork& work : report.earlier_work)
    work.seconds_ago = seconds(host_.now() - work.stood_since);
  branches_.merge_into(report);
  if (report.done && place_ == 0) local_.totals().round_shares();
  report.done = report.done && local_.totals().is_settled();
  return report;
}

void EpochWorker::report_news() {
  Report report = gather();
  const Report& last = last_report_;
  const bool finished = report.done && !(last.done && last.stage == report.stage);
  const bool saved = !std::ranges::includes(last.saves, report.saves);
  const bool failed =
      report.fault && (!last.fault || (report.fault->corrupted && !last.fault->corrupted));
  const bool troubled = failed || report.silences.size() > last.silences.size();
  if (!finished && !saved && !troubled) return;
  sampler_.catch_up();
  send(std::move(report));
}

/// A save, a result and a refusal all last, so none is told of before the job has been checked.
void EpochWorker::send(Report report) {
  const bool lasts = !std::ranges::includes(last_report_.saves, report.saves) || report.fault;
  if (lasts && !local_.check_job()) {
    report = gather();
    report.saves.clear();
  }
  last_report_ = report;
  if (report.done) {
    const sweep::PackedTotals& totals = local_.totals().sum();
    report.omits_totals = summed_ >= report.stage ||
                          !totals_sent_.is_due(host_.now(), report.stage, totals.bytes_of_sums());
    if (!report.omits_totals) report.totals = totals;
    if (!report.omits_totals && !local_.check_totals()) last_report_ = report = gather();
  }
  report.samples = sampler_.take();
  host_.send(parent_, place_ == 0 ? Channel::driver : Channel::work,
             encode_work(std::move(report)));
}

}  // namespace adhex::worker
