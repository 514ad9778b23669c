#include "node/driver_link.hpp"

#include <algorithm>
#include <utility>

namespace adhex::node {

DriverLink::DriverLink(Host& host, Duration period, const membership::Joiner& joiner,
                       const Records& records, control::LocalServices& services)
    : host_(host),
      joiner_(joiner),
      records_(records),
      services_(services),
      send_soon_(host, [this] { send_calls(); }) {
  lifetime_.repeat(host, period, [this] { beat(); });
  lifetime_.repeat(host, 10min, [this] {
    std::erase_if(fences_, [this](const auto& fence) {
      return !driven_.contains(fence.first) && host_.now() - fence.second.second > 1h;
    });
  });
}

void DriverLink::record(JobId job, const Progress& progress, Callback recorded) {
  call(job, progress.epoch, progress, std::move(recorded));
}

void DriverLink::finish(JobId job, Epoch epoch, const Outcome& outcome) {
  call(job, epoch, outcome);
}

void DriverLink::suspect(JobId job, Epoch epoch, const std::vector<Trouble::Silence>& silences) {
  if (find(job, epoch) != nullptr)
    send(host_, joiner_.leader().name, control::Suspects{.in_jobs = silences});
}

void DriverLink::note(JobId job, Epoch epoch, const Awake& awake) {
  if (Driven* driven = find(job, epoch)) driven->report.awake = awake;
}

void DriverLink::vouch(JobId job, Epoch epoch, const ItemVouchers& vouchers) {
  if (Driven* driven = find(job, epoch)) driven->report.vouchers = vouchers;
}

void DriverLink::show(JobId job, Epoch epoch, const Outcome& shown,
                      std::function<void(Inputs)> resumed) {
  call(job, epoch, control::Paused{shown});
  if (Driven* driven = find(job, epoch)) driven->resumed = std::move(resumed);
}

void DriverLink::give_up(JobId job, Epoch epoch, const std::string& reason) {
  call(job, epoch, control::GiveUp{reason});
}

void DriverLink::report(JobId job, Epoch epoch, const Trouble& trouble) {
  call(job, epoch, trouble);
}

void DriverLink::keep(const TimelineCopy& copy) {
  receive(copy);
  if (joiner_.leader().name != host_.name()) control::send(host_, joiner_.leader().name, copy);
}

/// One of the other keepers leads next.
void DriverLink::receive(const TimelineCopy& copy) {
  if (!timelines_.keep(copy, host_.now()) || joiner_.leader().name != host_.name()) return;
  for (const NodeName& keeper : records_.health().keepers) {
    if (keeper != host_.name()) control::send(host_, keeper, copy);
  }
}

DriverLink::Driven* DriverLink::find(JobId job, Epoch epoch) {
  const auto driven = driven_.find(job);
  return driven != driven_.end() && driven->second.report.epoch == epoch ? &driven->second
                                                                         : nullptr;
}

void DriverLink::call(JobId job, Epoch epoch, decltype(control::Report::call) call,
                      Callback recorded) {
  Driven* driven = find(job, epoch);
  if (driven == nullptr) return;
  driven->report.call = std::move(call);
  driven->recorded = std::move(recorded);
  driven->sending.reset();
  send_soon_.pull();
}

void DriverLink::fence(JobId job, Epoch epoch) {
  fences_[job] = {std::max(fences_[job].first, epoch), host_.now()};
}

void DriverLink::receive(const control::Assign& assign) {
  const Assignment& assignment = assign.assignment;
  if (assign.incarnation != joiner_.incarnation()) return;
  if (assignment.epoch < fences_[assignment.id].first) return;
  fence(assignment.id, assignment.epoch + 1);
  driven_[assignment.id] = {.report = {assignment.id, assignment.epoch}};
  timelines_.keep(assignment.timeline, host_.now());
  Assignment with_latest = assignment;
  with_latest.timeline = timelines_.of(assignment.id);
  services_.start(with_latest);
}

void DriverLink::receive(const control::Order& order) {
  Driven* driven = find(order.job, order.epoch);
  if (driven == nullptr) return;
  if (order.stop && !std::exchange(driven->has_stopped, true)) services_.stop_fit(order.job);
  if (order.rewrite) services_.rewrite_maps(order.job);
  if (order.allow_steps) services_.allow_steps(order.job);
  if (order.start_saving) services_.start_saving(order.job);
  if (order.yield) services_.yield(order.job, *order.yield, order.within);
}

void DriverLink::receive(const control::Recorded& recorded) {
  Driven* driven = find(recorded.job, recorded.epoch);
  const auto* progress = driven == nullptr ? nullptr : std::get_if<Progress>(&driven->report.call);
  if (progress == nullptr || progress->save != recorded.save) return;
  driven->report.call = control::NoCall{};
  driven->report.vouchers.clear();
  std::exchange(driven->recorded, {})();
}

void DriverLink::receive(const control::Resume& resume) {
  Driven* driven = find(resume.job, resume.epoch);
  if (driven == nullptr || !std::holds_alternative<control::Paused>(driven->report.call)) return;
  driven->report.call = control::NoCall{};
  std::exchange(driven->resumed, {})(resume.cotangents);
}

void DriverLink::receive(const control::JobNotice& notice) {
  const auto driven = driven_.find(notice.job);
  if (driven != driven_.end() && driven->second.report.epoch < notice.fence) {
    driven_.erase(driven);
    fence(notice.job, notice.fence);
    services_.end(notice.job);
  }
  if (notice.ended) timelines_.forget(notice.job);
}

void DriverLink::repeat_all() {
  for (auto& [job, driven] : driven_) driven.sending.reset();
  send_soon_.pull();
}

void DriverLink::forget_jobs() {
  driven_.clear();
  fences_.clear();
  timelines_ = {};
  services_.forget_jobs();
}

void DriverLink::read_standings() {
  for (auto& [job, epoch, standing, seconds] : services_.running()) {
    Driven* driven = find(job, epoch);
    if (driven == nullptr) continue;
    driven->report.standing = std::move(standing);
    driven->report.seconds = seconds;
  }
}

void DriverLink::send_calls() {
  if (driven_.empty()) return;
  read_standings();
  for (auto& [job, driven] : driven_) {
    const bool calling = !std::holds_alternative<control::NoCall>(driven.report.call);
    if (calling && driven.sending.due(host_.now())) {
      driven.call_takes = send_large(host_, joiner_.leader().name, driven.report);
      driven.sending.allow(driven.call_takes);
    }
  }
}

void DriverLink::beat() {
  send_calls();
  for (const auto& [job, driven] : driven_) {
    const control::Report& report = driven.report;
    control::Report brief{job, report.epoch, report.standing, {}, {}, report.seconds};
    if (!std::holds_alternative<control::NoCall>(report.call))
      brief.call_takes = driven.call_takes.count();
    send(host_, joiner_.leader().name, brief);
  }
}

}  // namespace adhex::node
