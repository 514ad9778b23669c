#include "queues/lost_results.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace adhex::queues {
namespace {

constexpr Duration review_period = 10min;
constexpr Duration settling_time = 3s;
constexpr Duration rest_between_jobs = 100ms;
/// So that members which never stop changing keep the cluster only slightly busy.
constexpr Duration rest_for_a_piece = 100us;
constexpr Duration longest_delay = 300ms;

/// What a client must fetch to write the result.
std::vector<PieceId> pieces_of(const control::ResultRecord& result) {
  std::vector<PieceId> pieces;
  const Manifest& manifest = result.outcome.manifest;
  for (const Output& output : result.outcome.outputs) {
    const ItemId* item = manifest.find(output.item);
    for (std::uint32_t block = 0; item && block < result.job.problem.blocks.size(); ++block) {
      pieces.push_back(manifest.piece(*item, block));
    }
  }
  const auto mask = result.job.inputs.find(model::mask_name);
  if (mask == result.job.inputs.end()) return pieces;
  for (const Hash& content : mask->second) pieces.push_back(input_piece(result.job.owner, content));
  return pieces;
}

}  // namespace

LostResults::LostResults(Host& host, ResultReader& results, control::LocalServices& services,
                         JobTable& job_table)
    : host_(host), results_(results), services_(services), job_table_(job_table) {
  for (const auto& [id, record] : job_table.kept()) {
    if (record.lacks_result) lost_.insert(id);
    if (record.awaits_recall) unrecalled_.insert(id);
  }
  lifetime_.repeat(host, review_period, [this] { look_at_all_soon(); });
  look_at_lost_after(0);
}

void LostResults::look_at_lost_after(JobId last) {
  host_.after(settling_time, lifetime_.bind([this, last] {
    std::erase_if(lost_, [this](JobId id) { return !job_table_.kept().contains(id); });
    if (lost_.empty()) return look_at_lost_after(0);
    const JobId id = *lost_.rbegin() > last ? *lost_.upper_bound(last) : *lost_.begin();
    look(
        id, [this, id] { look_at_lost_after(id); }, true);
  }));
}

void LostResults::look_at_all_soon() {
  look_again_ = true;
  if (std::exchange(looking_, true)) return;
  host_.after(settling_time, lifetime_.bind([this] {
    look_again_ = false;
    look_after(0);
  }));
}

void LostResults::look_after(JobId last) {
  const auto has_arrays = [this](const auto& kept) {
    return kept.second.summary.state == JobState::done || kept.second.awaits_recall ||
           (recall_ && kept.second.has_result_record());
  };
  const auto next =
      std::find_if(job_table_.kept().upper_bound(last), job_table_.kept().end(), has_arrays);
  if (next == job_table_.kept().end()) {
    looking_ = false;
    if (look_again_) look_at_all_soon();
    return;
  }
  const Callback go_on = lifetime_.bind([this, id = next->first] {
    const Duration rest = rest_between_jobs + std::exchange(pieces_asked_, 0) * rest_for_a_piece;
    host_.after(rest, lifetime_.bind([this, id] { look_after(id); }));
  });
  if (next->second.awaits_recall) return bring_back(next->first, go_on);
  if (next->second.summary.state == JobState::done) return look(next->first, go_on);
  recall_(next->first, [go_on](bool /*is_all*/) { go_on(); });
}

/// Its inputs come too. If the archive fails, the next lap follows at once.
void LostResults::bring_back(JobId id, const Callback& done) {
  const std::function<void(bool)> recalled = lifetime_.bind([=, this](bool is_all) {
    look_again_ = look_again_ || !is_all;
    if (!is_all || !job_table_.kept().contains(id)) return done();
    const Callback conclude = lifetime_.bind([=, this] {
      if (job_table_.kept().contains(id)) job_table_.note_recalled(id);
      unrecalled_.erase(id);
      done();
    });
    job_table_.kept().at(id).summary.state == JobState::done ? look(id, conclude, true)
                                                             : conclude();
  });
  recall_ ? recall_(id, recalled) : recalled(true);
}

void LostResults::look_at(JobId id, Callback done) {
  const auto once = [waiting = std::make_shared<Callback>(std::move(done))] {
    if (*waiting) std::exchange(*waiting, {})();
  };
  host_.after(longest_delay, once);
  look(id, once);
}

void LostResults::look(JobId id, const Callback& done, bool has_recalled) {
  const auto conclude = lifetime_.bind([=, this](store::Fetched::Status status) {
    if (status != store::Fetched::Status::found && recall_ && !has_recalled) {
      return recall_(
          id, lifetime_.bind([=, this](bool is_all) { is_all ? look(id, done, true) : done(); }));
    }
    // A search that a silent node leaves open changes neither verdict.
    const bool is_lost = status == store::Fetched::Status::lost;
    if (status != store::Fetched::Status::unreachable && job_table_.kept().contains(id) &&
        job_table_.set_lacks_result(id, is_lost)) {
      is_lost ? void(lost_.insert(id)) : void(lost_.erase(id));
      if (is_lost) spdlog::error("no machine has a part of the result of job {}", id);
    }
    done();
  });
  results_.load(id, lifetime_.bind([=, this](const ResultReader::Loaded& loaded) {
    try {
      if (loaded.unreadable) fail("{}", *loaded.unreadable);
      if (!loaded.result) return done();
      std::vector<PieceId> pieces = pieces_of(*loaded.result);
      pieces_asked_ = static_cast<int>(pieces.size());
      services_.find_lost(std::move(pieces), conclude);
    } catch (const Failure& failure) {
      spdlog::warn("{}", failure.what());
      done();
    }
  }));
}

std::vector<std::string> LostResults::warnings() const {
  constexpr std::size_t most_named = 10;
  const auto still_kept = [this](const std::set<JobId>& ids) {
    std::vector<JobId> kept;
    std::ranges::copy_if(ids, std::back_inserter(kept),
                         [this](JobId id) { return job_table_.kept().contains(id); });
    return kept;
  };
  std::vector<std::string> warnings;
  if (const std::size_t count = still_kept(unrecalled_).size(); count > 0) {
    warnings.push_back(fmt::format(
        "the arrays of up to {} restored jobs are only in the archive: keep that archive until "
        "this warning has gone",
        count));
  }
  if (std::vector<JobId> ids = still_kept(lost_); !ids.empty()) {
    const std::size_t unnamed = ids.size() - std::min(ids.size(), most_named);
    ids.resize(ids.size() - unnamed);
    warnings.push_back(fmt::format(
        "no machine has a part of the result of {} {}{}: bring back a disk that had it, or remove "
        "{}",
        ids.size() > 1 ? "the jobs" : "job", fmt::join(ids, ", "),
        unnamed > 0 ? fmt::format(" and {} more", unnamed) : "",
        ids.size() > 1 ? "those jobs" : "that job"));
  }
  return warnings;
}

JobSummary LostResults::correct(JobSummary summary) const {
  const auto live = job_table_.live().find(summary.id);
  if (live != job_table_.live().end() && live->second.standing.lack == Lack::stranded) {
    summary.state = JobState::refused;
    summary.reason = fmt::format(
        "{}. The job keeps its place and all else that it has, and goes on when a copy returns. If "
        "none will, end it with `adhex cancel {}`",
        live->second.standing.note, summary.id);
  }
  if (!job_table_.kept().at(summary.id).lacks_result) return summary;
  summary.state = JobState::refused;
  summary.reason = "it was done, but no machine has a part of its result any more; submit it again";
  summary.loss.reset();
  return summary;
}

}  // namespace adhex::queues
