#include "archive/cluster/copier.hpp"

#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

/// Each may hold a pack in the memory of every node.
constexpr int most_copies_at_once = 4;
constexpr Duration before_first_doubt = 1min;
constexpr Duration between_doubts = 1s;
constexpr Duration between_rounds_of_doubts = 1h;
/// A bucket's owner may pay for each byte that is read.
constexpr Duration between_read_backs_of_all = 7 * 24h;
constexpr Duration rest_for_each_megabyte = 250ms;

}  // namespace

void Copier::begin(const std::function<bool(JobId)>& is_complete, JobIds probably_complete) {
  probably_complete_ = std::move(probably_complete);
  complete_.clear();
  for (const auto& [id, record] : context_.job_table.kept()) {
    count_work(200ns);
    if (has_ended(record.summary.state) && is_complete(id)) complete_.insert(complete_.end(), id);
  }
  copies_.clear();
  last_seen_ = 0;
  next_doubt_ = next_read_back_ = next_read_back_of_all_ = context_.host.now() + before_first_doubt;
}

void Copier::look(bool may_write) {
  const auto& kept = context_.job_table.kept();
  for (auto next = kept.upper_bound(last_seen_); next != kept.end(); ++next) {
    last_seen_ = next->first;
    if (!next->second.archive && !complete_.contains(last_seen_))
      copies_.try_emplace(last_seen_, context_, last_seen_, false);
  }
  if (may_write && context_.host.now() >= next_doubt_) doubt_next();
  if (may_write && context_.host.now() >= next_read_back_ && !is_busy_with(last_read_back_))
    read_back_next();
  count_work(copies_.size() * 300ns);
  int busy = 0;
  std::vector<JobId> due;
  for (auto next = copies_.begin(); next != copies_.end();) {
    auto& [id, copy] = *next;
    copy.is_complete() ? void(complete_.insert(id)) : void(complete_.erase(id));
    if (copy.take_has_unread_packs()) to_read_back_.insert(id);
    next_read_back_ +=
        rest_for_each_megabyte * static_cast<int>(copy.take_read_bytes() / 1'000'000);
    const bool is_over = kept.contains(id) ? copy.is_finished() : !copy.is_busy();
    if (!is_over && kept.contains(id) && copy.is_due()) due.push_back(id);
    if (copy.is_busy()) ++busy;
    next = is_over ? copies_.erase(next) : std::next(next);
  }
  std::ranges::rotate(due, std::ranges::upper_bound(due, last_started_));
  std::ranges::stable_partition(due, [&](JobId id) {
    return !probably_complete_.contains(id) || !has_ended(kept.at(id).summary.state);
  });
  for (const JobId id : due) {
    if (!may_write || busy++ >= most_copies_at_once) break;
    opened_(folder_of(kept.at(id)));
    copies_.at(last_started_ = id).start();
  }
}

void Copier::doubt_next() {
  const auto& kept = context_.job_table.kept();
  const auto next = kept.upper_bound(last_doubted_);
  const bool is_round_over = next == kept.end();
  next_doubt_ = context_.host.now() + (is_round_over ? between_rounds_of_doubts : between_doubts);
  last_doubted_ = is_round_over ? 0 : next->first;
  if (is_round_over) {
    std::erase_if(complete_, [&](JobId id) { return !kept.contains(id); });
  } else if (!next->second.archive) {
    copies_.try_emplace(next->first, context_, next->first, true).first->second.doubt();
  }
}

/// Each pass over all jobs begins anywhere, so that all get their turn even if leaders change
/// often.
void Copier::read_back_next() {
  const auto& kept = context_.job_table.kept();
  const Duration now = context_.host.now();
  next_read_back_ = now + between_doubts;
  if (now >= next_read_back_of_all_ && !kept.empty()) {
    next_read_back_of_all_ = now + between_read_backs_of_all;
    count_work(kept.size() * 200ns);
    for (const auto& [id, record] : kept) {
      if (!record.archive) to_read_back_.insert(to_read_back_.end(), id);
    }
    const auto place = static_cast<std::ptrdiff_t>(context_.host.random() % kept.size());
    last_read_back_ = std::next(kept.begin(), place)->first;
  }
  while (!to_read_back_.empty()) {
    auto next = to_read_back_.upper_bound(last_read_back_);
    if (next == to_read_back_.end()) next = to_read_back_.begin();
    const JobId id = last_read_back_ = to_read_back_.extract(next).value();
    if (kept.contains(id))
      return copies_.try_emplace(id, context_, id, true).first->second.doubt_packs();
  }
}

bool Copier::is_busy() const {
  return std::ranges::any_of(copies_, [](const auto& copy) { return copy.second.is_busy(); });
}

Holding Copier::has(JobId id) const {
  if (copies_.contains(id)) return copies_.at(id).has();
  return complete_.contains(id) ? Holding::result() : Holding();
}

std::optional<std::string> Copier::describe(ArchiveStatus& status,
                                            std::optional<Duration> unreadable_since) const {
  const auto count = [&](Duration since) {
    ++status.jobs_behind;
    status.seconds_behind = std::max(status.seconds_behind, seconds(context_.host.now() - since));
  };
  std::optional<std::string> trouble;
  for (const auto& [id, copy] : copies_) {
    const std::optional<Duration>& since = copy.behind_since();
    if (!since) continue;
    count(*since);
    if (!trouble) trouble = copy.trouble();
  }
  if (!unreadable_since) return trouble;
  count_work(context_.job_table.kept().size() * 200ns);
  for (const auto& [id, record] : context_.job_table.kept()) {
    const bool is_counted = copies_.contains(id) && copies_.at(id).behind_since();
    if (!record.archive && !is_counted) count(*unreadable_since);
  }
  return trouble;
}

}  // namespace adhex::archive
