#include "leader/piece_search.hpp"

#include "recovery/second_copies.hpp"

namespace adhex::leader {
namespace {

using store::Fetched;

/// Those of the save that it would go on from, and of the one that is shown. They name its frames.
recovery::NamedItems saved_items(const placement::LiveJob& live) {
  recovery::NamedItems items;
  for (const std::optional<Progress>* save : {&live.progress, &live.shown_save}) {
    if (*save) std::ranges::copy(recovery::items_of(**save), std::back_inserter(items));
  }
  return items;
}

}  // namespace

void PieceSearch::begin(Done done) {
  if (done_) return;
  done_ = std::move(done);
  search_after(0);
}

void PieceSearch::search_after(JobId last) {
  const auto next = job_table_.kept().upper_bound(last);
  if (next == job_table_.kept().end()) return std::exchange(done_, {})(std::nullopt);
  const JobId id = next->first;
  const auto search = [this, id](const Job& job, const Manifest& computed) {
    std::vector<PieceId> pieces = recovery::inputs_of(job);
    std::ranges::move(recovery::pieces_of(computed, job), std::back_inserter(pieces));
    services_.find_lost(std::move(pieces), lifetime_.bind([this, id](Fetched::Status status) {
      status == Fetched::Status::found ? search_saves(id, saved_ids(id)) : end_job(id, false);
    }));
  };
  if (const auto live = job_table_.live().find(id); live != job_table_.live().end())
    return search(live->second.job, {});
  if (!next->second.has_result_record()) return search({}, {});
  results_.load(id, lifetime_.bind([=, this](const queues::ResultReader::Loaded& loaded) {
    loaded.result ? search(loaded.result->job, loaded.result->outcome.manifest)
                  : end_job(id, false);
  }));
}

std::set<ItemId> PieceSearch::saved_ids(JobId id) const {
  std::set<ItemId> ids;
  if (const auto live = job_table_.live().find(id); live != job_table_.live().end()) {
    for (const auto& [manifest, item] : saved_items(live->second)) ids.insert(*item);
  }
  return ids;
}

/// A running job frees its saves as it goes, so an item is missed only if the job still names it.
/// What the job writes meanwhile goes to nodes that answer.
void PieceSearch::search_saves(JobId id, const std::set<ItemId>& left) {
  const auto live = job_table_.live().find(id);
  if (live == job_table_.live().end()) {
    // If it has ended meanwhile, its result may have some of those items.
    return left.empty() || !job_table_.kept().contains(id) ? end_job(id, true)
                                                           : search_after(id - 1);
  }
  for (const auto& [manifest, item] : saved_items(live->second)) {
    if (!left.contains(*item)) continue;
    const auto go_on = [=, this, sought = *item](Fetched::Status status) {
      std::set<ItemId> rest = left;
      if (status == Fetched::Status::found) rest.erase(sought);
      if (rest.contains(sought) && saved_ids(id).contains(sought)) return end_job(id, false);
      search_saves(id, rest);
    };
    return services_.find_lost(recovery::pieces_of(*manifest, *item, live->second.job),
                               lifetime_.bind(go_on));
  }
  end_job(id, true);
}

void PieceSearch::end_job(JobId id, bool has_all) {
  static constexpr Duration between_searches = 100ms;
  if (!has_all && job_table_.kept().contains(id)) return std::exchange(done_, {})(id);
  host_.after(between_searches, lifetime_.bind([this, id] { search_after(id); }));
}

}  // namespace adhex::leader
