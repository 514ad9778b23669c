#include "archive/cluster/recaller.hpp"

#include <spdlog/spdlog.h>

#include "protocol/upgrade.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::archive {

using placement::LiveJob;

namespace {

/// Beside those that somebody waits for.
constexpr int most_recalls_at_once = 4;
constexpr Duration between_recalls = 2s;

}  // namespace

Recaller::Recaller(const ClusterContext& context, const Survey& survey)
    : context_(context), survey_(survey) {
  for (auto& [id, live] : context.job_table.live()) {
    if (!live.run.is_set_back() || context.find_record(id)->archive) continue;
    needs_[id].is_set_back = live.archiving.holds_job = true;
  }
}

void Recaller::recall(JobId id, Archive::Done done) {
  if (context_.job_table.unread().contains(id)) return done({});  // It has computed nothing.
  Need& need = needs_[id];
  need.waiting.push_back(std::move(done));
  if (!need.open) start(id, need, need.is_set_back);
}

void Recaller::look() {
  const Duration now = context_.host.now();
  for (const LiveJob& live : context_.job_table.started()) {
    if (!misses_a_piece(live) || context_.find_record(live.id)->archive) continue;
    std::optional<Duration>& since = needs_[live.id].lacks_since;
    if (!since) since = now;
  }
  count_work(needs_.size() * 100ns);
  for (auto next = needs_.begin(); next != needs_.end();) {
    auto& [id, need] = *next;
    const LiveJob* live = context_.find_live(id);
    const bool is_needed = live != nullptr && (need.is_set_back || misses_a_piece(*live));
    const bool is_due = is_needed && (need.is_set_back || live->standing.lack == Lack::stranded ||
                                      now - need.lacks_since.value_or(now) >= wait_for_holders);
    if (is_due && !need.open && !context_.job_table.unread().contains(id) &&
        now >= need.not_before && open_ < most_recalls_at_once)
      start(id, need, !live->outcome());
    next = is_needed || need.open ? std::next(next) : needs_.erase(next);
  }
}

void Recaller::start(JobId id, Need& need, bool iteration_too) {
  if (LiveJob* live = context_.find_live(id); live != nullptr && iteration_too)
    live->archiving.holds_job = true;
  const auto done = [this, id, &need, iteration_too, began = context_.host.now()](
                        const std::optional<ArchiveError>& error,
                        const std::optional<Stamp>& tried) {
    --open_;
    need.open.reset();
    need.error = error;
    need.tried = tried;
    const Duration now = context_.host.now();
    need.not_before = now + between_recalls + (now - began);
    if (error) spdlog::warn("job {} could not be read from the archive: {}", id, error->reason);
    if (!error) need.is_set_back = false;
    if (LiveJob* live = context_.find_live(id); live != nullptr && iteration_too) {
      live->archiving.holds_job = need.is_set_back;
      if (!need.is_set_back && is_outdated(live->job)) context_.job_table.adopt(id, false);
      context_.changed();
    }
    for (const Archive::Done& waiter : std::exchange(need.waiting, {})) waiter(error);
  };
  ++open_;
  need.open = std::make_unique<Recall>(context_, survey_, id,
                                       Recall::Wish{iteration_too, need.tried}, done);
}

std::optional<std::string> Recaller::trouble(JobId id) const {
  for (auto need = needs_.lower_bound(id); need != needs_.end() && (id == 0 || need->first == id);
       ++need) {
    if (const std::optional<ArchiveError>& error = need->second.error)
      return fmt::format("job {} can't be read from the archive: {}", need->first, error->reason);
  }
  return std::nullopt;
}

}  // namespace adhex::archive
