#include "archive/cluster/recall.hpp"

#include <spdlog/spdlog.h>

#include "protocol/upgrade.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::archive {

using placement::LiveJob;

namespace {

constexpr Duration between_looks_for_folders = 50ms;

}  // namespace

Recall::Recall(const ClusterContext& context, const Survey& survey, JobId id, const Wish& wish,
               Done done)
    : context_(context), survey_(survey), id_(id), wish_(wish), done_(std::move(done)) {
  context.host.after({}, lifetime_.bind([this] { begin(); }));
}

void Recall::begin() {
  const control::JobRecord* record = context_.find_record(id_);
  if (record == nullptr || record->archive) return end();
  record_ = *record;
  if (const LiveJob* live = context_.find_live(id_)) {
    const bool wants_iteration = wish_.iteration_too && live->job.kind == JobKind::fit;
    searched_save_ = last_save_of(*live);
    lacks_computed_ = wants_iteration && !live->progress && !record_.archive_news.has.empty();
    return search(std::make_shared<const Job>(live->job),
                  wants_iteration && live->progress
                      ? saves::before_evaluation(*live->progress).manifest
                      : Manifest());
  }
  if (!record->has_result_record()) return end();
  context_.results.load(id_, lifetime_.bind([this](const queues::ResultReader::Loaded& loaded) {
    if (loaded.unreadable) return end();
    if (!loaded.result)
      return end(ArchiveError{ArchiveError::Kind::cluster, "its record is out of reach"});
    search({loaded.result, &loaded.result->job}, loaded.result->outcome.manifest);
  }));
}

void Recall::search(std::shared_ptr<const Job> job, const Manifest& needed) {
  using Status = store::Fetched::Status;
  std::vector<PieceId> inputs = recovery::inputs_of(*job);
  const std::vector<PieceId> computed = recovery::pieces_of(needed, *job);
  job_ = std::move(job);
  const auto conclude = lifetime_.bind([this](Status status) {
    lacks_computed_ |= status != Status::found;
    if (!lacks_inputs_ && !lacks_computed_) return end();
    spdlog::info("job {} lacks pieces on the nodes, so its archive is read", id_);
    find_folders();
  });
  context_.services.find_lost(std::move(inputs), lifetime_.bind([=, this](Status status) {
    lacks_inputs_ = status != Status::found;
    context_.services.find_lost(computed, conclude);
  }));
}

void Recall::find_folders() {
  if (survey_.is_beginning())
    return context_.host.after(between_looks_for_folders,
                               lifetime_.bind([this] { find_folders(); }));
  folders_ = survey_.kept();
  try_next_folder(survey_.unshared());
}

void Recall::try_next_folder(const std::optional<ArchiveError>& error) {
  if (!error_) error_ = error;
  if (!lacks_inputs_ && !lacks_computed_) return end();
  if (next_folder_ == folders_.size()) return end(error_);
  folder_.emplace(folders_[next_folder_++]->context(), record_, job_)
      .look([this](const std::optional<ArchiveError>& failure) {
        if (failure) return try_next_folder(failure);
        unpack(folder_.value().input_pieces(), lacks_inputs_, [this] { unpack_computed(); });
      });
}

void Recall::unpack(const std::shared_ptr<const Entry>& entry, bool& lacks, const Callback& go_on) {
  if (!lacks || !entry) return go_on();
  folder_.value().unpack(entry, [this, &lacks, go_on](const std::optional<ArchiveError>& error) {
    if (error && !error->is_of_object()) return try_next_folder(error);
    if (error) spdlog::error("the archive can't give all of job {}: {}", id_, error->reason);
    lacks = error.has_value();
    go_on();
  });
}

void Recall::unpack_computed() {
  JobFolder& folder = folder_.value();
  const LiveJob* live = context_.find_live(id_);
  if (!lacks_computed_ || folder.end() || error_ || live == nullptr || !folder.iteration() ||
      folder.iteration()->stamp == wish_.tried)
    return unpack(folder.end(), lacks_computed_, [this] { try_next_folder(); });
  Shelf& shelf = folder.shelf();
  shelf.takes = live->job.problem.upgraded || is_outdated(live->job)
                    ? Shelf::Takes::earlier_iterations
                    : Shelf::Takes::iterations;
  restorer_.emplace(shelf, id_, std::bind_front(&Recall::take_up, this), live->run.last_used());
}

void Recall::take_up(const Restorer::Restored& restored) {
  for (const std::string& warning : restored.warnings) spdlog::warn("job {}: {}", id_, warning);
  if (!restored.error && !restored.state) wish_.tried = folder_.value().iteration()->stamp;
  end(restored.error);
  LiveJob* live = context_.find_live(id_);
  if (live == nullptr || restored.last_epoch == 0) return;
  if (live->run.active)
    context_.epochs.interrupt(*live, "no node that answers had its iteration", {});
  live->run.restored = restored.last_epoch;
  if (!restored.state || last_save_of(*live) != searched_save_) return;
  spdlog::info("job {} takes {} from the archive", id_, describe(*restored.state, live->job));
  context_.job_table.save(*live, restored.save_for(*live, context_.host.now()), false);
}

void Recall::end(const std::optional<ArchiveError>& error) {
  context_.host.after({}, lifetime_.bind(std::bind_front(done_, error, wish_.tried)));
}

}  // namespace adhex::archive
