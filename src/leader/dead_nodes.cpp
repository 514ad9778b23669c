#include "leader/dead_nodes.hpp"

#include "recovery/second_copies.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::leader {
namespace {

/// An absence is recorded this often, since leaders may change more often than nodes are forgotten.
constexpr Duration longest_unrecorded = 5min;
constexpr Duration between_searches = 100ms;

}  // namespace

DeadNodes::DeadNodes(Parts parts)
    : context_(parts), period_(std::min(parts.settings.forget_after / 10, longest_unrecorded)) {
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
  if (!is_searching_ && !long_dead().empty() && is_calm()) search_after(0);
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

bool DeadNodes::is_calm() const {
  const auto may_need_them = [](const auto& job) {
    const placement::LiveJob& live = job.second;
    return live.held || live.standing.lack != Lack::none ||
           live.waiting.want == placement::Waiting::Want::nodes;
  };
  return !context_.copy_watch.warning() && context_.records.health().replaced.empty() &&
         context_.job_table.unread().empty() &&
         std::ranges::none_of(context_.job_table.live(), may_need_them);
}

void DeadNodes::search_after(JobId last) {
  const auto next = context_.job_table.kept().upper_bound(last);
  is_searching_ = next != context_.job_table.kept().end();
  if (!is_searching_) {
    if (!is_calm()) return;
    for (const NodeName& name : long_dead()) context_.members.let_lapse(name);
    return vacate_places();
  }
  const JobId id = next->first;
  const std::function<void(store::Fetched::Status)> go_on =
      lifetime_.bind([this, id](store::Fetched::Status status) {
        is_searching_ =
            status == store::Fetched::Status::found || !context_.job_table.kept().contains(id);
        if (is_searching_)
          context_.host.after(between_searches, lifetime_.bind([this, id] { search_after(id); }));
      });
  const auto search = [this, go_on](const Job& job, const Manifest& computed) {
    std::vector<PieceId> pieces = recovery::inputs_of(job);
    std::ranges::move(recovery::pieces_of(computed, job), std::back_inserter(pieces));
    context_.services.find_lost(std::move(pieces), go_on);
  };
  if (const auto live = context_.job_table.live().find(id);
      live != context_.job_table.live().end()) {
    // A running fit frees its saves as it goes, and says so itself if it misses a piece.
    const std::optional<Progress>& save = live->second.progress;
    return search(live->second.job, save && !live->second.run.active
                                        ? saves::before_evaluation(*save).manifest
                                        : Manifest());
  }
  if (!next->second.has_result_record()) return search({}, {});
  context_.results.load(id, lifetime_.bind([=](const queues::ResultReader::Loaded& loaded) {
    if (loaded.result) return search(loaded.result->job, loaded.result->outcome.manifest);
    go_on(store::Fetched::Status::unreachable);
  }));
}

}  // namespace adhex::leader
