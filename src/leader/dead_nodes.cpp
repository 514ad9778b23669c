#include "leader/dead_nodes.hpp"

namespace adhex::leader {
namespace {

/// An absence is recorded this often, since leaders may change more often than nodes are forgotten.
constexpr Duration longest_unrecorded = 5min;

}  // namespace

DeadNodes::DeadNodes(Parts parts)
    : context_(parts),
      period_(std::min(parts.settings.forget_after / 10, longest_unrecorded)),
      search_(parts.host, parts.services, parts.job_table, parts.results) {
  lifetime_.repeat(context_.host, period_, [this] { tick(); });
}

/// One that the operator has forgotten may still be running.
bool DeadNodes::is_absent(const NodeName& name, const membership::MemberEntry& node) const {
  const std::optional<Duration> heard = context_.host.last_heard(name);
  return !node.answers() && (!heard || context_.host.now() - *heard > period_);
}

void DeadNodes::tick() {
  const std::set<NodeName> before = std::exchange(absent_, {});
  for (const auto& [name, node] : context_.members.nodes()) {
    if (!is_absent(name, node) || node.record.absent_for >= context_.settings.forget_after)
      continue;
    absent_.insert(name);
    if (before.contains(name)) context_.members.add_absence(name, period_);
  }
  vacate_places();
  if (long_dead().empty() || !is_calm()) return;
  search_.begin([this](std::optional<JobId> lacking) {
    if (lacking || !is_calm()) return;
    for (const NodeName& name : long_dead()) context_.members.let_lapse(name);
    vacate_places();
  });
}

/// A barred machine must not come back as a sound one.
std::vector<NodeName> DeadNodes::long_dead() const {
  const std::vector<NodeName> keepers = context_.records.health().keepers;
  std::vector<NodeName> names;
  for (const auto& [name, node] : context_.members.nodes()) {
    const control::NodeRecord& record = node.record;
    if (record.absent_for >= context_.settings.forget_after && !record.lapsed &&
        (record.left || !record.barred) && std::ranges::count(keepers, name) == 0)
      names.push_back(name);
  }
  return names;
}

/// The entries of listed nodes stay, since the keepers would wait for those that they can't find.
/// So do those of the nodes that a job's record names.
void DeadNodes::vacate_places() {
  std::set<NodeName> named;
  for (const auto& [id, live] : context_.job_table.live()) {
    named.insert(live.run.placement.nodes.begin(), live.run.placement.nodes.end());
    named.insert(live.run.crashed_on.begin(), live.run.crashed_on.end());
  }
  for (const auto& [name, node] : context_.members.nodes()) {
    if (node.record.lapsed && !named.contains(name) && !context_.settings.seeds.contains(name))
      context_.members.vacate(name);
  }
}

/// No record says which arrays a job has that a setback forgot, so those can't be looked for.
bool DeadNodes::is_calm() const {
  const auto may_need_them = [](const auto& job) {
    const placement::LiveJob& live = job.second;
    return live.held || live.standing.lack != Lack::none ||
           live.waiting.want == placement::Waiting::Want::nodes;
  };
  return !context_.copy_watch.warning() && context_.records.health().replaced.empty() &&
         context_.job_table.unread().empty() && context_.job_table.forgotten().noticed().empty() &&
         std::ranges::none_of(context_.job_table.live(), may_need_them);
}

}  // namespace adhex::leader
