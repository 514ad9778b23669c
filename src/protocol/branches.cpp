#include "protocol/branches.hpp"

#include <algorithm>

#include "protocol/crowd.hpp"

namespace adhex {
namespace {
constexpr std::size_t fan_out = 8;
/// What is large is left out of one more order for each so many bytes: it may still be on its way.
constexpr std::size_t bytes_for_each_order = 64 << 10;
/// A first repeat counts on a network that is so many times as quick.
constexpr int first_haste = 16;
}  // namespace

bool Repeats::is_due(Duration now, std::uint32_t stage, std::size_t bytes) {
  const bool is_new = std::exchange(stage_, stage) != stage;
  if (!is_new && now < sent_ + pause_) return false;
  const Duration longest = static_cast<int>(bytes / bytes_for_each_order) * order_period;
  pause_ = std::min(longest, is_new ? 2 * order_period + longest / first_haste : 2 * pause_);
  sent_ = now;
  return true;
}

std::pair<std::size_t, std::size_t> children_places(std::size_t nodes, std::size_t place) {
  return {std::min(place * fan_out + 1, nodes), std::min((place + 1) * fan_out + 1, nodes)};
}

std::vector<NodeName> children_of(const Placement& placement, std::size_t place) {
  const auto [first, end] = children_places(placement.nodes.size(), place);
  return {placement.nodes.data() + first, placement.nodes.data() + end};
}

Branches::Branches(Host& host, const std::vector<NodeName>& children, Duration silence,
                   std::size_t nodes)
    : host_(host), silence_(silence) {
  for (const NodeName& name : children)
    children_.push_back({name, host.now(), crowd::may_be_cold(host, name, nodes)});
}

void Branches::send(const Order& order) {
  for (Child& child : children_) {
    Order own = order;
    if (child.report || order.dismiss || host_.now() < child.next_setup) own.setup = {};
    if (!own.setup.empty()) {
      const auto orders = static_cast<int>(own.setup.size() / bytes_for_each_order);
      child.next_setup = host_.now() + std::min(orders * order_period, silence_ / 3);
    }
    const bool has_stage = child.report && child.report->stage >= order.stage_number;
    // Without the setup, a stage is of no use to a child.
    const bool is_due = child.report
                            ? child.stages.is_due(host_.now(), own.stage_number, own.stage.size())
                            : !own.setup.empty() || own.stage.size() < bytes_for_each_order;
    if (has_stage || !is_due) own.stage = {};
    own.summed = child.report && child.report->done ? child.report->stage : 0;
    host_.send(child.name, Channel::work, encode_work(std::move(own)));
  }
}

bool Branches::hear(const NodeName& child, Report report) {
  const auto found = std::ranges::find(children_, child, &Child::name);
  if (found == children_.end()) return false;
  found->heard = host_.now();
  const auto age = [](const Report& of) { return std::pair(of.stage, of.done); };
  const bool is_newer = !found->report || age(report) > age(*found->report);
  if (is_newer && report.omits_totals) report.done = false;
  const bool brings_totals = is_newer && report.done;
  if (is_newer || age(report) == age(*found->report)) {
    if (!is_newer && report.omits_totals) report.totals = std::move(found->report->totals);
    found->report = std::move(report);
  } else {  // A subtree in which only some have begun the next stage looks older, and may be stuck.
    found->report->silences = std::move(report.silences);
    found->report->fault = std::move(report.fault);
    found->report->stuck = std::move(report.stuck);
  }
  return brings_totals;
}

Report Branches::report_of(const Child& child) const {
  Report report = child.report.value_or(Report{});
  const int limits = child.may_be_cold && !child.report ? crowd::limits_for_a_cold_path : 1;
  if (host_.now() - child.heard > limits * silence_)
    report.silences.push_back({host_.name(), child.name});
  return report;
}

void Branches::merge_into(Report& report) const {
  for (const Child& child : children_) report.merge(report_of(child));
}

Report Branches::only_report() const { return report_of(children_.front()); }

void Branches::forgive() {
  for (Child& child : children_) child.heard = host_.now();
}

}  // namespace adhex
