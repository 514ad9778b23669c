#include "leader/piece_search.hpp"

#include "recovery/second_copies.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::leader {

void PieceSearch::begin(Done done) {
  if (done_) return;
  done_ = std::move(done);
  search_after(0);
}

void PieceSearch::search_after(JobId last) {
  static constexpr Duration between_searches = 100ms;
  const auto next = job_table_.kept().upper_bound(last);
  if (next == job_table_.kept().end()) return std::exchange(done_, {})(std::nullopt);
  const JobId id = next->first;
  const std::function<void(store::Fetched::Status)> go_on =
      lifetime_.bind([this, id](store::Fetched::Status status) {
        if (status != store::Fetched::Status::found && job_table_.kept().contains(id))
          return std::exchange(done_, {})(id);
        host_.after(between_searches, lifetime_.bind([this, id] { search_after(id); }));
      });
  const auto search = [this, go_on](const Job& job, const Manifest& computed) {
    std::vector<PieceId> pieces = recovery::inputs_of(job);
    std::ranges::move(recovery::pieces_of(computed, job), std::back_inserter(pieces));
    services_.find_lost(std::move(pieces), go_on);
  };
  if (const auto live = job_table_.live().find(id); live != job_table_.live().end()) {
    // A running fit frees its saves as it goes, and says so itself if it misses a piece.
    const std::optional<Progress>& save = live->second.progress;
    return search(live->second.job, save && !live->second.run.active
                                        ? saves::before_evaluation(*save).manifest
                                        : Manifest());
  }
  if (!next->second.has_result_record()) return search({}, {});
  results_.load(id, lifetime_.bind([=](const queues::ResultReader::Loaded& loaded) {
    if (loaded.result) return search(loaded.result->job, loaded.result->outcome.manifest);
    go_on(store::Fetched::Status::unreachable);
  }));
}

}  // namespace adhex::leader
