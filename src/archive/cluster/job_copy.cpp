#include "archive/cluster/job_copy.hpp"

#include <spdlog/spdlog.h>

#include "protocol/upgrade.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::archive {

namespace keys = control::keys;
using control::JobRecord;
using placement::LiveJob;

namespace {

/// A caller that waits for its job removes it at once, and an optimiser has thousands of those.
constexpr Duration wait_with_attended_job = 10s;
/// They take about two minutes.
constexpr int tries_for_inputs = 10;
constexpr Duration longest_between_iterations = 1min;

template <class T>
std::pair<std::string, Bytes> stored_as(const char* prefix, JobId id, const T& value) {
  Record record = control::to_record(keys::of(prefix, id), value);
  return {std::move(record.key), std::move(record.value)};
}

/// Nothing unless the job is done, and another run would give the same bits.
std::optional<control::SpecRecord> spec_to_run_again(const JobRecord& record, const Job& job) {
  if (record.summary.state != JobState::done || record.stop || job.problem.upgraded ||
      is_outdated(job))
    return std::nullopt;
  try {
    return control::SpecRecord{job, placement::demand_of(job)};
  } catch (const Failure&) {  // This node lacks its plug-in.
    return std::nullopt;
  }
}

}  // namespace

JobCopy::JobCopy(const FolderContext& context, JobId id, bool is_complete)
    : context_(context),
      id_(id),
      known_since_(context.host.now()),
      pace_(known_since_, longest_between_iterations),
      has_inputs_(is_complete),
      has_end_(is_complete),
      has_record_(is_complete) {}

bool JobCopy::is_due() {
  const Duration now = context_.host.now();
  const JobRecord& record = *context_.find_record(id_);
  const LiveJob* live = context_.find_live(id_);
  // A job that pauses gets other inputs later, and is of no use without its caller.
  if (live != nullptr && record.pause != Pause::none) return false;
  if (live != nullptr) pace_.hear(live->standing.effort);
  const bool is_urgent = !has_inputs_ || (live == nullptr ? !has_end_ : lacks_record(record));
  const bool has_iterated = live != nullptr && lacks_iteration(*live);
  if ((is_urgent || has_iterated) && !behind_since_) behind_since_ = now;
  if (is_busy_ || pace_.rests(now) || context_.job_table.unread().contains(id_)) return false;
  if (record.attended && now - known_since_ < wait_with_attended_job) return false;
  return is_urgent || is_doubted_ ||
         (has_iterated && is_save_the_jobs_ && pace_.iteration_is_due(now));
}

bool JobCopy::lacks_record(const JobRecord& record) const {
  return !has_standing_result_ && (!has_record_ || has_stop_ != record.stop);
}

bool JobCopy::lacks_iteration(const LiveJob& live) {
  if (live.job.kind != JobKind::fit || !live.progress) return false;
  const std::pair save(live.progress->epoch, live.progress->save);
  if (std::exchange(seen_save_, save) != save) {
    seen_iteration_ = rank_of(*live.progress, live.job).evaluation_start();
    is_save_the_jobs_ = !context_.find_record(id_)->stop;
  }
  return seen_iteration_ > iteration_;
}

Holding JobCopy::has() const {
  if (has_standing_result_) return {{Rank::Stage::result}, "an earlier result"};
  if (!has_inputs_ || !has_record_) return {};
  if (has_end_) return Holding::result();
  return {iteration_, iteration_text_.empty() ? "the inputs" : iteration_text_};
}

std::optional<std::string> JobCopy::trouble() const {
  if (!error_ || !pace_.is_news(*error_)) return std::nullopt;
  return fmt::format("job {}: {}", id_, error_->reason);
}

void JobCopy::doubt_packs() {
  if (has_inputs_ || has_end_) is_doubted_ = are_packs_doubted_ = true;
}

/// Nothing is archived that the records may yet lack.
void JobCopy::start() {
  is_busy_ = true;
  if (is_doubted_) folder_.reset();
  context_.recorder.then(lifetime_.bind([this] { go_on(); }));
}

/// The job may end, or be removed, between any two steps.
void JobCopy::go_on() {
  const JobRecord* record = context_.find_record(id_);
  LiveJob* live = context_.find_live(id_);
  if (record == nullptr) return stop({});
  if (live == nullptr && !end_) return load_end(*record);
  if (!folder_ || folder_->record().stop != record->stop) return open_folder(*record, live);
  if (!to_read_back_.empty()) return read_back_next();
  const bool lacks_inputs = !has_inputs_ || (live != nullptr && lacks_record(*record));
  if (lacks_inputs && !inputs_error_) return write_inputs(*record, live);
  if (live == nullptr && !has_end_) return write_end(*record);
  if (live != nullptr && lacks_iteration(*live) && is_save_the_jobs_) return write_iteration(*live);
  stop({});
}

void JobCopy::load_end(const JobRecord& record) {
  folder_.reset();
  const auto take = [this](const queues::ResultReader::Loaded& loaded) {
    end_ = loaded.result;
    if (end_) return go_on();
    stop({ArchiveError{ArchiveError::Kind::cluster,
                       loaded.unreadable.value_or("its record is out of reach")}});
  };
  if (record.has_result_record()) return context_.results.load(id_, lifetime_.bind(take));
  context_.recorder.then(
      lifetime_.bind([take] { take({std::make_shared<const control::ResultRecord>()}); }));
}

void JobCopy::open_folder(const JobRecord& record, const LiveJob* live) {
  const bool needs_inputs = live != nullptr || record.has_result_record();
  folder_ =
      std::make_unique<JobFolder>(context_, record,
                                  live != nullptr ? std::make_shared<const Job>(live->job)
                                                  : std::shared_ptr<const Job>(end_, &end_->job));
  folder_->shelf().unsound = damaged_;
  folder_->look([this, needs_inputs](const std::optional<ArchiveError>& error) {
    if (error) {
      folder_.reset();
      return stop({error});
    }
    // Or a deposed leader could take its successor's entries for stale ones, and outrank them.
    context_.recorder.then(lifetime_.bind([this, needs_inputs] { take_stock(needs_inputs); }));
  });
}

void JobCopy::take_stock(bool needs_inputs) {
  is_doubted_ = false;
  has_inputs_ = folder_->inputs() || !needs_inputs;
  has_end_ = folder_->restores_end();
  has_record_ = has_end_ || folder_->restores_from_inputs();
  has_standing_result_ = folder_->standing_result() != nullptr;
  has_stop_ = folder_->record().stop;
  const bool reads_all = std::exchange(are_packs_doubted_, false);
  if (reads_all) to_read_back_ = {needs_inputs ? folder_->inputs() : nullptr, folder_->end()};
  const std::shared_ptr<const Entry> iteration = has_end_ ? nullptr : folder_->iteration();
  const bool is_known = iteration && iteration->stamp.rank == iteration_;
  if (!is_known) {
    iteration_ = {Rank::Stage::progress};
    iteration_text_.clear();
  }
  if (!end_ && (reads_all || !is_known)) to_read_back_.push_back(iteration);
  std::erase(to_read_back_, nullptr);
  go_on();
}

/// A damaged entry stays until another has replaced it, since its other pieces may be needed.
void JobCopy::read_back_next() {
  const std::shared_ptr<const Entry> entry = std::move(to_read_back_.back());
  to_read_back_.pop_back();
  for (const PackedItem& item : entry->items) {
    for (const Extent& piece : item.pieces) read_bytes_ += piece.size;
  }
  folder_->read_back(entry, [this, entry](const std::optional<ArchiveError>& error) {
    const Stamp& stamp = entry->stamp;
    if (!error && stamp.rank.stage == Rank::Stage::progress) {
      iteration_ = stamp.rank;
      iteration_text_ = describe(entry->state, *folder_->shelf().job);
    }
    if (!error) return go_on();
    spdlog::warn("job {} could not be read back from the archive: {}", id_, error->reason);
    if (error->is_of_object()) {
      damaged_.insert(stamp);
      folder_.reset();
      is_doubted_ = true;
    } else {
      has_unread_packs_ = true;
    }
    go_on();
  });
}

/// A job that is restored without its inputs is of little use, so they come first. But inputs that
/// no node has must not keep the rest out of the archive for good.
void JobCopy::write_inputs(const JobRecord& record, const LiveJob* live) {
  const std::optional<control::SpecRecord> spec = live != nullptr
                                                      ? control::SpecRecord{live->job, live->demand}
                                                      : spec_to_run_again(record, end_->job);
  StoredRecords records{
      stored_as(keys::job, id_, record),
      spec ? stored_as(keys::spec, id_, *spec) : stored_as(keys::result, id_, *end_)};
  if (const Entry* result = folder_->standing_result()) records = result->records;
  folder_->write(*folder_->shelf().job, 0, std::move(records),
                 [this](const Writer::Written& written) {
                   if (has_met_another(written)) return go_on();
                   const bool may_be_lost =
                       written.error && written.error->kind == ArchiveError::Kind::cluster;
                   inputs_failures_ = may_be_lost ? inputs_failures_ + 1 : 0;
                   if (written.error && inputs_failures_ < tries_for_inputs) return stop(written);
                   inputs_error_ = written.error;
                   has_inputs_ = !written.error;
                   has_record_ |= has_inputs_ && (!end_ || !folder_->has_any_end());
                   has_unread_packs_ |= has_inputs_;
                   go_on();
                 });
}

void JobCopy::write_iteration(LiveJob& live) {
  State save = live.progress.value();
  if (rank_of(save, live.job).is_step()) save = saves::before_evaluation(live.progress.value());
  hold(items_of(save));
  pace_.begin_write(context_.host.now());
  const auto done = [this, rank = seen_iteration_,
                     text = describe(save, live.job)](const Writer::Written& written) {
    hold({});
    if (!written.error) {
      iteration_ = rank;
      iteration_text_ = text;
    }
    stop(written);
  };
  folder_->write(std::move(save), live.run.seconds.value_or(0), {}, done);
}

void JobCopy::hold(std::vector<ItemId> items) {
  if (LiveJob* live = context_.find_live(id_)) {
    std::vector<ItemId>& all = live->archiving.items;
    for (const ItemId& item : held_) {
      if (const auto found = std::ranges::find(all, item); found != all.end()) all.erase(found);
    }
    all.insert(all.end(), items.begin(), items.end());
  }
  held_ = std::move(items);
}

/// The records have the outcome, so the entry's own state need only name the pieces.
void JobCopy::write_end(const JobRecord& record) {
  StoredRecords records{stored_as(keys::job, id_, record)};
  if (record.has_result_record()) records.insert(stored_as(keys::result, id_, *end_));
  folder_->write(
      Outcome{.manifest = end_->outcome.manifest}, record.seconds, std::move(records),
      [this](const Writer::Written& written) {
        if (has_met_another(written)) return go_on();
        has_end_ = !written.error;
        has_record_ |= has_end_;
        has_unread_packs_ |= has_end_;
        if (!has_end_ || !folder_->inputs() || !folder_->would_run_on(*folder_->inputs()))
          return stop(written);
        // Not before now, since a restore would have found neither iterations nor end.
        has_inputs_ = false;
        folder_.reset();
        go_on();
      });
}

/// A put that had timed out may have landed since the look, with any record.
bool JobCopy::has_met_another(const Writer::Written& written) {
  if (written.error || written.objects > 0) return false;
  folder_.reset();
  return true;
}

void JobCopy::stop(const Writer::Written& last) {
  Writer::Written whole = last;
  if (!whole.error) whole.error = inputs_error_;
  error_ = whole.error;
  if (error_) spdlog::warn("job {} could not be archived: {}", id_, error_->reason);
  if (!error_) behind_since_.reset();
  pace_.end_write(context_.host.now(), whole);
  if (folder_) damaged_.merge(folder_->withdrawn());
  const LiveJob* live = context_.find_live(id_);
  if (live == nullptr || live->job.kind != JobKind::fit || !live->progress) folder_.reset();
  inputs_error_.reset();
  end_.reset();
  is_busy_ = false;
}

}  // namespace adhex::archive
