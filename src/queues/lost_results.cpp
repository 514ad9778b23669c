#include "queues/lost_results.hpp"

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
  lifetime_.repeat(host, review_period, [this] { look_at_all_soon(); });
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
    return kept.second.summary.state == JobState::done ||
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
  if (next->second.summary.state == JobState::done) return look(next->first, go_on);
  recall_(next->first, [go_on](bool /*is_all*/) { go_on(); });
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
        job_table_.set_lacks_result(id, is_lost) && is_lost)
      spdlog::error("no machine has a part of the result of job {}", id);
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
