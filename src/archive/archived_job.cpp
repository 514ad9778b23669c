#include "archive/archived_job.hpp"

#include <spdlog/spdlog.h>

#include "saves/save_tracker.hpp"

namespace adhex::archive {

using placement::LiveJob;
using Keeps = ArchiveUse::Keeps;

namespace {

/// For a mark, and for a job that is ending, which can't wait out a rest.
constexpr Duration between_last_tries = 500ms;
constexpr Duration between_probes = 3s;

Shelf shelf_of(const Surroundings& around, Couriers& couriers, JobId id, bool is_earlier = false) {
  const auto job = std::make_shared<const Job>(around.job_table.live().at(id).job);
  const ArchiveUse& use = around.job_table.kept().at(id).archive.value();
  const std::string key = is_earlier ? use.earlier_key : key_of(*job);
  return {around.host, couriers,
          job,         use.location,
          key,         is_earlier ? Shelf::Takes::earlier_iterations : Shelf::Takes::all};
}

}  // namespace

ArchivedJob::ArchivedJob(const Surroundings& around, Dispatch& dispatch, JobId id)
    : around_(around),
      id_(id),
      keeps_(around.job_table.kept().at(id).archive.value().keeps),
      couriers_(around.host, around.members, dispatch),
      probe_couriers_(around.host, around.members, dispatch),
      shelf_(shelf_of(around, couriers_, id)),
      pace_(around.host.now(), around.job_table.kept().at(id).archive.value().period) {
  LiveJob& live = around.job_table.live().at(id);
  is_restored_ =
      live.run.epoch > 0 || live.progress.has_value() || keeps_ == Keeps::iterations_on_call;
  live.archiving = {.holds_job = !is_restored_, .holds_result = keeps_ == Keeps::everything};
  if (!is_restored_) restorer_.emplace(shelf_, id, std::bind_front(&ArchivedJob::take_up, this));
}

void ArchivedJob::begin() {
  if (keeps_ == Keeps::iterations_on_call) keeps_ = Keeps::iterations;
  look();
}

void ArchivedJob::warn(const std::string& warning) const {
  if (find_live() != nullptr) around_.job_table.warn_of_archive(id_, warning);
}

void ArchivedJob::take_up(Restorer::Restored restored) {
  LiveJob* live = find_live();
  if (live == nullptr) return;
  queues::JobTable& job_table = around_.job_table;
  if (restored.error) {
    const std::string trouble = "its archive can't be taken up: " + restored.error->reason;
    if (keeps_ == Keeps::everything) return job_table.drop(id_, JobState::refused, trouble);
    warn("the fit starts afresh, since " + trouble);
  }
  for (const std::string& warning : restored.warnings) warn(warning);
  live->run.restored = std::max(live->run.restored, restored.last_epoch);
  const bool has_earlier = !job_table.kept().at(id_).archive.value().earlier_key.empty();
  if (!restored.state && !restored.error && has_earlier && !earlier_shelf_) {
    earlier_restorer_.emplace(earlier_shelf_.emplace(shelf_of(around_, couriers_, id_, true)), id_,
                              std::bind_front(&ArchivedJob::take_up, this));
    return;
  }
  live->archiving.holds_job = false;
  is_restored_ = true;
  origin_ = restored.origin;
  if (restored.state) {
    if (origin_) reached_ = rank_of(*restored.state, live->job);
    reached_text_ = describe(*restored.state, live->job);
    spdlog::info("job {} takes {} from its archive", id_, reached_text_);
    job_table.note_archived(id_, reached_text_, true);
    if (auto* outcome = std::get_if<Outcome>(&*restored.state)) {
      outcome->saved = live->job.kind != JobKind::verify && !around_.members.single_machine();
      return job_table.finish(id_, *outcome);
    }
    if (!job_table.save(*live, restored.save_for(*live, around_.host.now()), false)) return;
  }
  around_.changed();
  look();
}

void ArchivedJob::look() {
  LiveJob* live = find_live();
  if (live == nullptr || !is_restored_ || keeps_ == Keeps::iterations_on_call) return;
  pace_.hear(live->standing.effort);
  if (const auto hang = couriers_.hang(); hang && is_busy_) warn_of_failure(hang->error);
  write_mark(*live);
  if (!is_recalling_ && !parks_ && is_behind(*live)) recall(*live, false);
  seek_lost(*live);
  probe_if_due();
  is_busy_ ? give_up_if_overdue(*live) : go_on(*live);
}

void ArchivedJob::distrust_steps(Epoch epoch) {
  LiveJob* live = find_live();
  if (live == nullptr || !live->run.active || live->run.epoch != epoch) return;
  if (keeps_ != Keeps::everything) return;
  const Rank start = rank_of(live->progress.value_or(Progress()), live->job).evaluation_start();
  ++distrusts_;
  // It is recorded with the end of the epoch.
  live->run.unmarked.emplace(start.evaluations, start.coarse_runs);
  inherited_ = std::min(inherited_, start);
  if (reached_ > start) {
    reached_ = start;
    reached_text_ = fmt::format("the start of evaluation {}", start.evaluations);
    around_.job_table.note_archived(id_, reached_text_, false);
  }
  write_mark(*live);
}

/// It does not wait for a write that is under way, since the machines may be gone by its end.
void ArchivedJob::write_mark(LiveJob& live) {
  if (live.run.unmarked.empty() || !writer_ || is_marking_) return;
  if (failing_since_ && around_.host.now() - failed_ < between_last_tries) return;
  if (is_ending_ && !is_worth_trying()) return;
  is_marking_ = true;
  const auto evaluation = *live.run.unmarked.begin();
  const Rank start{Rank::Stage::progress, evaluation.first, evaluation.second};
  writer_->distrust(start, [this, evaluation,
                            began = around_.host.now()](const std::optional<ArchiveError>& error) {
    is_marking_ = false;
    if (!error) {
      if (LiveJob* still_live = find_live()) still_live->run.unmarked.erase(evaluation);
      return look();
    }
    note_failure(*error, began);
    warn(fmt::format(
        "a check has failed, and the archive's steps of that evaluation could not be marked as "
        "distrusted. Unless this run ends, remove {}/{} before the next: {}",
        shelf_.location, shelf_.key, error->reason));
  });
}

void ArchivedJob::go_on(LiveJob& live) {
  if (live.outcome() && keeps_ != Keeps::everything) return;
  // A fit that was told to stop ends early, so what it saves from then on is not the job's.
  const bool is_stopped = around_.job_table.kept().at(id_).stop;
  is_ending_ = parks_ || live.outcome().has_value();
  const bool writes = !is_stopped && !has_result_ && (!is_ending_ || is_worth_trying());
  if (!writes && live.outcome()) return let_result_go(live);
  const Duration now = around_.host.now();
  if (is_ending_ && writes && failing_since_ && now - failed_ < between_last_tries) return;
  if (!writer_ && !is_ending_ && !pace_.rests(now)) return start_writer();
  if (writes && (is_ending_ || !pace_.rests(now))) {
    if (!writer_) return start_writer();
    if (live.outcome() && (has_inputs_ || error_)) return write(live, *live.outcome());
    // Inputs that fail must not keep a save from being tried: they may be what has no room.
    std::optional<Progress> save = due_save(live);
    if (save && (has_inputs_ || pace_.failures() % 2 == 1)) return write(live, std::move(*save));
    if (!has_inputs_) return write(live, live.job);
  }
  if (parks_) go_on_parking(live);
}

bool ArchivedJob::is_worth_trying() const {
  if (failing_since_ && around_.host.now() - *failing_since_ < longest_passing_error) return true;
  const bool is_clusters_fault = error_ && error_->kind == ArchiveError::Kind::cluster;
  // A full archive may have been given room by the failure itself.
  const bool is_full = error_ && error_->kind == ArchiveError::Kind::full;
  return failures_in_ending_ < (is_clusters_fault ? cluster_failures_borne : is_full ? 2 : 1);
}

void ArchivedJob::park() {
  LiveJob* live = find_live();
  if (live == nullptr) return;
  if (!is_restored_) {
    return around_.job_table.drop(id_, JobState::cancelled,
                                  "it was told to end before it began. Its archive is as it was");
  }
  if (!parks_) parks_since_ = around_.host.now();
  parks_ = live->archiving.holds_job = true;
  if (live->can_be_forced() && live->job.resources.save_every != 0) {
    const Duration within = live->can_save() ? live->patience(around_.host.now()) : Duration();
    around_.epochs.force(*live, "it was told to end", within);
  }
  look();
}

/// All that is saved so far is in the archive, or can't be put there. A job that is refused keeps
/// a fit's last iteration for its user.
void ArchivedJob::go_on_parking(LiveJob& live) {
  if (live.run.active && live.move.is_ordered() && is_worth_trying()) return;
  if (is_marking_ || (writer_ && !live.run.unmarked.empty() && is_worth_trying())) return;
  const std::string has = reached_text_.empty() ? "nothing that it has computed" : reached_text_;
  if (!live.progress || !is_new(*live.progress)) {
    return around_.job_table.drop(id_, JobState::cancelled,
                                  fmt::format("it was told to end. Its archive has {}", has));
  }
  around_.job_table.drop(
      id_, JobState::refused,
      fmt::format("it was told to end, and its last save could not be archived: {}. Its archive "
                  "has {}",
                  error_ ? error_->reason : "the fit had been stopped", has));
}

/// A gateway that is silent over a large pack answers a small write, and a hung archive does not.
void ArchivedJob::probe_if_due() {
  if (!parks_ || !is_busy_ || around_.host.now() < next_probe_) return;
  next_probe_ = Duration::max();
  probe_ = probe_couriers_.send(shelf_.place(), Probe(), [this](const auto&, const auto&) {
    next_probe_ = around_.host.now() + between_probes;
  });
}

/// A write can outlast a preemption's notice of 30 s. Before then a result goes to its user. So
/// does the last iteration of a fit, which is refused, if the archive has failed.
void ArchivedJob::give_up_if_overdue(LiveJob& live) {
  const Duration now = around_.host.now();
  if (!parks_ || now - parks_since_ < longest_passing_error) return;
  if (live.outcome()) return let_result_go(live);
  if (live.job.kind != JobKind::fit || !live.progress) return;
  const Rank rank = rank_of(*live.progress, live.job);
  if (rank.evaluations == 0 || rank.evaluation_start() <= reached_) return;
  if (!error_ || failed_ < couriers_.last_carried()) {
    auto outage = probe_couriers_.hang();
    if (!outage || outage->began < couriers_.last_carried()) outage = couriers_.outage();
    if (!outage) return;
    note_failure(outage->error, outage->began);
  }
  if (error_.value().kind == ArchiveError::Kind::unusable &&
      now - failing_since_.value_or(now) >= longest_passing_error)
    go_on_parking(live);
}

void ArchivedJob::let_result_go(LiveJob& live) const {
  live.archiving.holds_result = false;
  around_.epochs.show_if_copied(id_);
}

bool ArchivedJob::is_new(const Progress& save) const {
  const Rank rank = rank_of(save, *shelf_.job);
  return rank > reached_ && rank > Rank{Rank::Stage::progress};
}

std::optional<Progress> ArchivedJob::due_save(const LiveJob& live) const {
  const Duration now = around_.host.now();
  // With fewer than two machines no later save comes, and a temporary cluster is soon given up.
  const bool is_last = !around_.members.single_machine() && around_.members.machines_up(2) < 2;
  const bool step_is_due = parks_ || is_last || pace_.step_is_due(now);
  if (!live.progress || !(step_is_due || pace_.iteration_is_due(now))) return std::nullopt;
  const Rank rank = rank_of(*live.progress, live.job);
  if (!is_new(*live.progress)) return std::nullopt;
  // A step's checkpoints may be what a full archive has no room for.
  const bool has_new_iteration =
      live.job.kind == JobKind::fit && rank.evaluations > 0 && rank.evaluation_start() > reached_;
  // A mark that is still owed would cover this step too.
  const bool awaits_mark = live.run.unmarked.contains({rank.evaluations, rank.coarse_runs});
  const bool takes_step = step_is_due && keeps_ == Keeps::everything;
  if (!rank.is_step() || (takes_step && !awaits_mark && !(has_new_iteration && error_)))
    return live.progress;
  if (has_new_iteration) return saves::before_evaluation(*live.progress);
  return std::nullopt;
}

void ArchivedJob::start_writer() {
  is_busy_ = true;
  shelf_.list(
      [this](const Catalogue& found) {
        is_busy_ = false;
        writer_.emplace(shelf_, found, origin_);
        if (const auto furthest = found.furthest(Rank::Stage::progress); furthest && !restorer_)
          inherited_ = found.trusted_rank(*furthest);
        look();
      },
      [this, began = around_.host.now()](const ArchiveError& error) {
        is_busy_ = false;
        pace_.end_write(around_.host.now(), {error});
        note_failure(error, began);
        look();
      });
}

void ArchivedJob::write(LiveJob& live, State state) {
  is_busy_ = true;
  const Rank rank = rank_of(state, live.job);
  const std::string text = describe(state, live.job);
  if (rank.stage != Rank::Stage::inputs) {
    live.archiving.items = items_of(state);
    pace_.begin_write(around_.host.now());
  }
  const auto done = [this, rank, text, distrusts = distrusts_,
                     began = around_.host.now()](const Writer::Written& written) {
    is_busy_ = false;
    LiveJob* still_live = find_live();
    if (still_live == nullptr) return;
    still_live->archiving.items.clear();
    pace_.end_write(around_.host.now(), written);
    error_.reset();
    const std::optional<std::string> flaw =
        written.untidy ? "the archive keeps what it should free: " + written.untidy->reason
                       : couriers_.trouble();
    if (!written.error) {
      has_warned_ = false;
      failing_since_.reset();
      failures_in_ending_ = 0;
    }
    if (!written.error && !std::exchange(has_flaw_, flaw.has_value()) && flaw) warn(*flaw);
    if (written.error) {
      note_failure(*written.error, began);
    } else if (rank.stage == Rank::Stage::inputs) {
      has_inputs_ = true;
    } else if (distrusts == distrusts_) {
      has_result_ = rank.stage == Rank::Stage::result;
      reached_ = rank;
      around_.job_table.note_archived(id_, reached_text_ = text, false);
    }
    look();
  };
  writer_.value().write(std::move(state), live.run.seconds.value_or(0),
                        [this, done](const Writer::Written& written) { vouch_for(written, done); });
}

/// Once is enough: only a client makes the job's folder, so a node that loses its mount finds none.
void ArchivedJob::vouch_for(const Writer::Written& written,
                            const std::function<void(const Writer::Written&)>& done) {
  if (written.error || has_witness_ || find_live() == nullptr ||
      !around_.job_table.kept().at(id_).archive_news.has.empty() ||
      !couriers_.needs_witness(shelf_.location))
    return done(written);
  const auto judged = [this, written, done](const std::optional<ArchiveError>& error) {
    has_witness_ = !error;
    Writer::Written vouched = written;
    vouched.error = error;
    done(vouched);
  };
  shelf_.archive->list([this, judged](std::vector<std::string> names, const auto& error) {
    if (error) return judged(error);
    witness_search_ =
        couriers_.seek_witness({shelf_.place(), std::move(names)},
                               [judged](const auto& verdict) { judged(verdict.error); });
  });
}

void ArchivedJob::note_failure(const ArchiveError& error, Duration try_began) {
  spdlog::warn("job {} could not write to its archive: {}", id_, error.reason);
  error_ = error;
  failing_since_ = failing_since_.value_or(try_began);
  failed_ = around_.host.now();
  if (is_ending_) ++failures_in_ending_;
  if (pace_.is_news(error)) warn_of_failure(error);
}

void ArchivedJob::warn_of_failure(const ArchiveError& error) {
  if (!std::exchange(has_warned_, true))
    warn("the archive can't be written, and the job goes on without it meanwhile: " + error.reason);
}

}  // namespace adhex::archive
