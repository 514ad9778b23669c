#include "queues/job_table.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "protocol/limits.hpp"
#include "protocol/upgrade.hpp"
#include "protocol/work_meter.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::queues {

namespace keys = control::keys;
using control::Change;
using control::checksum_of;
using control::from_record;
using control::JobRecord;
using control::SpecRecord;
using control::to_record;
using control::Token;
using placement::LiveJob;

namespace {

/// The records take transactions of 8 MiB. A larger one would stop every leader that tried it.
constexpr std::size_t largest_record = 7 * limits::mebibyte;

/// Takes out the middle half, and returns whether there was one.
template <class Row>
bool shorten(std::vector<Row>& rows) {
  const auto end = std::max<std::ptrdiff_t>(std::ssize(rows) / 4, 1);
  if (std::ssize(rows) <= 2 * end) return false;
  rows.erase(rows.begin() + end, rows.end() - end);
  return true;
}

/// What stays shown while `next` is not. A job that gives up a save no longer shows that.
control::ShownSave shown_beside(const LiveJob& live, const Progress& next) {
  const std::optional<Position> shown = live.saved_position();
  if (!shown || saves::comes_before(next.position, *shown)) return {};
  if (live.run.shown) return *live.run.shown;
  return {shown, saves::needs_of(*live.furthest_save())};
}

/// An outcome that is too large gives up its timeline, then the middle of its story, and keeps its
/// arrays.
Record result_record(const LiveJob& live, Outcome outcome) {
  control::ResultRecord result{live.job, std::move(outcome)};
  fit::forget_earlier_sources(result.outcome.history);
  while (true) {
    Record record = to_record(keys::of(keys::result, live.id), result);
    if (record.value.size() <= largest_record) return record;
    if (!std::exchange(result.outcome.timeline, {}).empty()) continue;
    if (!shorten(result.outcome.recoveries) && !shorten(result.outcome.history)) return record;
  }
}

Fingerprint fingerprint_of(const std::optional<Progress>& save) {
  return save ? fingerprint(save->epoch, save->save, save->manifest, save->left_over) : 0;
}

Fingerprint fingerprint_of(const LiveJob& live) {
  return fingerprint(fingerprint_of(live.progress), fingerprint_of(live.held), live.run.shown);
}

Fingerprint fingerprint_of(const JobRecord& ended) {
  return fingerprint(ended.outputs, ended.epoch);
}

}  // namespace

JobTable::JobTable(Host& host, control::Recorder& recorder, control::Publisher& publisher,
                   Callback changed)
    : host_(host),
      recorder_(recorder),
      publisher_(publisher),
      changed_(std::move(changed)),
      forgotten_(host, recorder) {}

void JobTable::load(const Record& record) {
  const auto is = [&](const char* prefix) { return record.key.starts_with(prefix); };
  const JobId id = keys::id_in(record.key);
  if (is(keys::count)) forgotten_.infer_from(last_id_ = from_record<JobId>(record));
  if (is(keys::job)) index(kept_[id] = from_record<JobRecord>(record));
  if (is(keys::job) && live_.contains(id)) {
    unread_.insert(id);
    queues_.at(kept_.at(id).summary.queue).unread.insert(id);
  }
  if (is(keys::forgotten)) forgotten_.load(record);
  if (is(keys::restart))
    floor_ = forgotten_.floor_after_restart(last_id_, from_record<JobId>(record));
  if (is(setback_prefix)) load_setback(record);
  const bool of_live_job =
      is(keys::progress) || is(keys::save) || is(keys::run) || is(keys::reserve) || is(keys::shown);
  if (of_live_job && !live_.contains(id))
    fail("the record '{}' is of no unfinished job", record.key);
  if (is(keys::progress)) live_.at(id).progress = live_.at(id).saves.load_whole(record);
  if (is(keys::save)) live_.at(id).progress = live_.at(id).saves.load_difference(record);
  if (is(keys::reserve)) live_.at(id).held = from_record<Progress>(record);
  if (is(keys::shown)) {
    live_.at(id).shown_save = from_record<Progress>(record);
    live_.at(id).is_shown_save_recorded = true;
  }
  if (is(keys::run)) live_.at(id).run = from_record<control::RunRecord>(record);
  if (is(keys::run) && live_.at(id).run.epoch > 0) {
    started_.insert(id);
    live_.at(id).turn = placement::Turn::from_record(live_.at(id).run.turn, host_.now());
  }
  if (of_live_job) seal(live_.at(id));
  if (is(keys::token)) spend(from_record<Token>(record), id);
}

void JobTable::load_spec(const Record& spec) {
  const JobId id = keys::id_in(spec.key);
  specify(live_.at(id), from_record<SpecRecord>(spec));
  unread_.erase(id);
  queues_.at(kept_.at(id).summary.queue).unread.erase(id);
}

/// Nodes still hold the pieces and the fences of what was forgotten, and may still run it, so no id
/// or epoch of it is used again.
void JobTable::load_setback(const Record& setback) {
  Record forgotten = forgotten_.add(setback, last_id_, floor_, kept_);
  last_id_ = forgotten_.last_id();
  if (!setback_) setback_.emplace();
  setback_->puts = {to_record(keys::count, last_id_), std::move(forgotten)};
  setback_->erases.push_back(setback.key);
  if (std::exchange(floor_, 0) != 0) setback_->erases.emplace_back(keys::restart);
}

void JobTable::skip_ids(JobId highest) {
  last_id_ = forgotten_.add_gap(last_id_, std::max(highest, std::exchange(floor_, 0)));
}

void JobTable::finish_loading() {
  if (const auto change = std::exchange(setback_, std::nullopt)) recorder_.change(*change);
}

std::vector<std::reference_wrapper<LiveJob>> JobTable::started() {
  std::vector<std::reference_wrapper<LiveJob>> jobs;
  jobs.reserve(started_.size());
  for (const JobId id : started_) jobs.emplace_back(live_.at(id));
  return jobs;
}

void JobTable::index(const JobRecord& record) {
  const JobSummary& summary = record.summary;
  tokens_[{summary.user, record.token}] = summary.id;
  queues_[summary.queue].kept.insert(summary.id);
  room_.add(record);
  if (has_ended(summary.state)) return seal(record);
  queues_[summary.queue].live.insert(summary.id);
  LiveJob& live = live_[summary.id];
  live.id = summary.id;
  live.user = summary.user;
  live.aged = host_.now();
  live.contact = placement::Contact(host_.now());
}

void JobTable::seal(const JobRecord& ended) { seals_[ended.summary.id] = fingerprint_of(ended); }

void JobTable::seal(const LiveJob& live) { seals_[live.id] = fingerprint_of(live); }

bool JobTable::check_items(JobId id) {
  if (has_broken_seal_) return false;
  const auto live = live_.find(id);
  const auto record = kept_.find(id);
  const auto sealed = seals_.find(id);
  if (sealed == seals_.end() ||
      (record != kept_.end() &&
       sealed->second ==
           (live == live_.end() ? fingerprint_of(record->second) : fingerprint_of(live->second))))
    return true;
  has_broken_seal_ = true;
  spdlog::error("job {}: {}", id, changed_job_message);
  recorder_.resign();
  return false;
}

void JobTable::specify(LiveJob& live, SpecRecord spec) {
  live.job = std::move(spec.job);
  live.job_fingerprint = fingerprint(live.job);
  live.demand = std::move(spec.demand);
  if (live.progress) live.standing.position = live.progress->position;
}

bool JobTable::check_job(const LiveJob& live) {
  if (fingerprint(live.job) == live.job_fingerprint) return true;
  spdlog::error("job {}: {}", live.id, changed_job_message);
  recorder_.resign();
  return false;
}

const JobRecord* JobTable::find(const std::string& user, const std::string& token) const {
  const auto made = tokens_.find({user, token});
  if (made == tokens_.end() || planted("submit-retry-duplicates")) return nullptr;
  return &kept_.at(made->second);
}

JobId JobTable::removed_with(const Token& token) const {
  const auto removed = last_removed_.find(token);
  return removed == last_removed_.end() || planted("submit-retry-duplicates") ? 0 : removed->second;
}

bool JobTable::knows_tokens_after(JobId id) const {
  if (id > last_id_) return false;
  while (++id <= last_id_) {
    count_work(200ns);
    if (!kept_.contains(id) && !spent_ids_.contains(id)) return false;
  }
  return true;
}

std::shared_ptr<const control::Ahead> JobTable::write_ahead(const std::string& user, const Job& job,
                                                            const jobs::Tie& tie, Callback ready) {
  Record spec = to_record(keys::body, SpecRecord{job, placement::demand_of(job)});
  if (tie.resumes == 0) room_.check(user, spec.value.size());
  return recorder_.write_ahead(std::move(spec), std::move(ready));
}

bool JobTable::write_ahead(LiveJob& live, const Outcome& outcome, Callback ready) {
  if (!live.result_ahead_ && kept_.at(live.id).bytes > control::part_bytes)
    live.result_ahead_ = recorder_.write_ahead(result_record(live, outcome), std::move(ready));
  return !live.result_ahead_ || live.result_ahead_->is_ready;
}

const JobRecord& JobTable::add(const std::string& user, const std::string& token,
                               const std::string& queue, const Job& job, const jobs::Tie& tie) {
  if (tie.pauses && !can_pause(job)) bad_input("only a gradient of one beat's cotangent can pause");
  // Not before, since an archive tells old disks by the ids that they lack.
  if (floor_ != 0) skip_ids();
  const JobId id = last_id_ + 1;
  SpecRecord specified{job, placement::demand_of(job)};
  Record spec = to_record(keys::of(keys::spec, id), specified);
  room_.check(user, spec.value.size());
  last_id_ = id;
  const JobRecord& record = kept_[id] = {{id, queue, user, job.label, job.kind},
                                         token,
                                         job.problem.steps,
                                         static_cast<int>(job.problem.beats.size()),
                                         spec.value.size()};
  kept_[id].checksum = checksum_of(job);
  kept_[id].numerics = numerics_version;
  kept_[id].accepted = job.accepted;
  kept_[id].summary.date = job.provenance.date;
  kept_[id].attended = tie.attended || tie.pauses;
  kept_[id].pause = tie.pauses ? Pause::wanted : Pause::none;
  kept_[id].archive = tie.archive;
  index(record);
  specify(live_.at(id), std::move(specified));
  recorder_.change(
      {{to_record(keys::count, id), to_record(keys::of(keys::job, id), record), std::move(spec)}});
  changed_();
  return record;
}

void JobTable::accept(JobId id, const Accepted& doubts) {
  JobRecord& record = kept_.at(id);
  if (std::exchange(record.accepted, doubts) != doubts)
    recorder_.change({{to_record(keys::of(keys::job, id), record)}});
}

void JobTable::pause(LiveJob& live, const Outcome& shown) {
  const bool is_news = !live.paused();
  live.pause(shown);
  if (is_news) changed_();
}

void JobTable::conclude(LiveJob& live, Outcome outcome) { live.conclude(std::move(outcome)); }

bool JobTable::resume(LiveJob& live, const Job& job) {
  JobRecord& record = kept_.at(live.id);
  if (record.pause != Pause::wanted || !can_pause(job) || job.owner != live.job.owner) return false;
  Job expected = live.job;
  for (auto& [name, contents] : cotangents_of(job)) {
    if (expected.inputs.contains(name)) expected.inputs[name] = std::move(contents);
  }
  if (checksum_of(expected) != checksum_of(job)) return false;
  live.resume();
  live.job = job;
  live.job_fingerprint = fingerprint(job);
  record.pause = Pause::over;
  record.checksum = checksum_of(job);
  recorder_.change({{to_record(keys::of(keys::job, live.id), record),
                     to_record(keys::of(keys::spec, live.id), SpecRecord{job, live.demand})}});
  forgotten_.give_up_inputs(live.id);  // Its caller has sent the same cotangent again.
  return true;
}

Record JobTable::run_record(LiveJob& live) {
  live.age(host_.now());
  live.run.turn = live.turn.to_record(host_.now());
  return to_record(keys::of(keys::run, live.id), live.run);
}

void JobTable::begin_epoch(LiveJob& live, Placement placement, std::vector<Share> shares) {
  placement.nonce = host_.random();
  live.begin_epoch(std::move(placement), std::move(shares), host_.now());
  started_.insert(live.id);
  JobRecord& record = kept_.at(live.id);
  record.summary.state = JobState::running;
  recorder_.change({{run_record(live), to_record(keys::of(keys::job, live.id), record)}});
}

void JobTable::end_epoch(LiveJob& live, Interruption interruption, bool keeps_pass) {
  live.age(host_.now());
  live.end_epoch(std::move(interruption));
  Change change;
  if (!keeps_pass) {
    recorder_.end_transaction();
    check_items(live.id);
    give_up_pass(live, change);
    seal(live);
  }
  change.puts.push_back(run_record(live));
  recorder_.change(std::move(change));
  publisher_.tell(notice(live.id));
  changed_();
}

bool JobTable::refuse_if_too_large(JobId id, const Record& record) {
  if (record.value.size() <= largest_record) return false;
  drop(id, JobState::refused,
       fmt::format("its record '{}' takes {} bytes, and the limit is {}", record.key,
                   record.value.size(), largest_record));
  return true;
}

bool JobTable::save(LiveJob& live, const Progress& progress, bool copied) {
  const Record saved = to_record(keys::of(keys::progress, live.id), progress);
  if (!check_items(live.id) || refuse_if_too_large(live.id, saved)) return false;
  Change change;
  const control::ShownSave shown = shown_beside(live, progress);
  if (live.progress && saves::comes_before(progress.position, live.progress->position))
    recorder_.end_transaction();
  if (!live.run.shown && !copied && shown.position) {
    release_shown(live, change);
    live.shown_save = *live.furthest_save();
  }
  hold_or_release(live, progress, change);
  if (!live.held) live.run.shown = copied ? std::nullopt : std::optional(shown);
  if (!live.run.shown || !live.run.shown->position) release_shown(live, change);
  live.progress = progress;
  seal(live);
  live.saved_at = host_.now();
  live.run.interruptions.clear();
  live.run.unsound_in_a_row = 0;
  if (!progress.holds_last) live.run.waited_for_holders.reset();
  change.puts.push_back(run_record(live));
  live.saves.record(saved, change);
  recorder_.change(std::move(change));
  publisher_.tell(notice(live.id));
  if (planted("flip-in-a-saves-items") && progress.position.evaluation == 2) {
    for (ItemId& item : live.progress->manifest.items) item.name.front() ^= 1;
  }
  return true;
}

void JobTable::show_no_save(LiveJob& live) {
  check_items(live.id);
  live.run.shown.emplace();
  seal(live);
}

void JobTable::show_last_save(LiveJob& live) {
  check_items(live.id);
  live.run.shown.reset();
  seal(live);
  live.troubles.lacks_copies = false;
  Change change{{run_record(live)}};
  release_shown(live, change);
  recorder_.change(std::move(change));
  publisher_.tell(notice(live.id));
}

void JobTable::note_crash(LiveJob& live, const NodeName& node) {
  live.run.crashed_on.push_back(node);
  recorder_.change({{run_record(live)}});
}

void JobTable::learn(LiveJob& live, const Awake& awake) {
  if (awake.shares.empty() || awake == live.demand.awake) return;
  live.demand = placement::demand_of(live.job, live.demand.guess(), awake);
}

void JobTable::ask_to_stop(JobId id) {
  kept_.at(id).stop = true;
  kept_.at(id).attended = false;  // Its result is wanted, however long that takes.
  recorder_.change({{to_record(keys::of(keys::job, id), kept_.at(id))}});
}

bool JobTable::set_lacks_result(JobId id, bool lacks) {
  JobRecord& record = kept_.at(id);
  if (record.lacks_result == lacks || !check_items(id)) return false;
  record.lacks_result = lacks;
  recorder_.change({{to_record(keys::of(keys::job, id), record)}});
  return true;
}

void JobTable::note_recalled(JobId id) {
  JobRecord& record = kept_.at(id);
  if (check_items(id) && std::exchange(record.awaits_recall, false))
    recorder_.change({{to_record(keys::of(keys::job, id), record)}});
}

void JobTable::note_archived(JobId id, const std::string& has, bool taken_up) {
  ArchiveNews& news = kept_.at(id).archive_news;
  news.has = has;
  if (taken_up) news.taken_up = has;
}

void JobTable::warn_of_archive(JobId id, const std::string& warning) {
  constexpr std::size_t most_warnings = 8;
  std::vector<std::string>& warnings = kept_.at(id).archive_news.warnings;
  std::erase(warnings, warning);
  if (warnings.size() == most_warnings) warnings.erase(warnings.begin());
  warnings.push_back(warning);
}

void JobTable::finish(JobId id, const Outcome& outcome) {
  Record result = result_record(live_.at(id), outcome);
  if (refuse_if_too_large(id, result)) return;
  JobRecord& record = kept_.at(id);
  record.summary.loss = outcome.loss;
  record.seconds = outcome.seconds;
  record.outputs = outcome.manifest.items;
  fresh_bytes_.add(live_.at(id).demand.lasting.outputs);
  end(record, JobState::done, std::move(result));
}

/// A fit's iterations may have taken days, and another fit can go on from the last.
void JobTable::drop(JobId id, JobState state, const std::string& reason) {
  JobRecord& record = kept_.at(id);
  const LiveJob& live = live_.at(id);
  const bool is_unwanted = state == JobState::cancelled && !record.abandoned;
  const std::optional<Outcome> preview = is_unwanted ? std::nullopt : live.preview();
  std::optional<Record> result;
  if (preview) result = result_record(live, *preview);
  if (!result || result->value.size() > largest_record) {
    ++gone_;
    record.summary.reason = reason;
    // Records that were set back may have its result, which needs its inputs. And the key of an
    // earlier release's job can be judged only by the job itself.
    record.keeps_job =
        forgotten_.skipped(id) > 0 || live.job.problem.upgraded || is_outdated(live.job);
    return end(record, state,
               record.keeps_job ? std::optional(result_record(live, {})) : std::nullopt);
  }
  record.summary.reason = fmt::format(
      "{}. To go on from iteration {}, give continue_from the folder of `adhex result {} "
      "--preview`",
      reason, preview->history.back().number, id);
  record.outputs = preview->manifest.items;
  end(record, state, std::move(result));
}

void JobTable::abandon(JobId id) {
  kept_.at(id).abandoned = true;
  drop(id, JobState::cancelled, "its caller has gone");
}

void JobTable::end(JobRecord& record, JobState state, std::optional<Record> result) {
  const JobId id = record.summary.id;
  ADHEX_CHECK(!unread_.contains(id));
  check_job(live_.at(id));  // If it has changed, this end is never recorded.
  check_items(id);
  spdlog::info("job {} is {}{}{}", id, name_of(state), record.summary.reason.empty() ? "" : ": ",
               record.summary.reason);
  room_.subtract(record);
  record.summary.state = state;
  record.epoch = live_.at(id).run.last_used();
  record.position = live_.at(id).standing.position;
  record.bytes = result ? result->value.size() : 0;
  room_.add(record);
  seal(record);
  queues_.at(record.summary.queue).live.erase(id);
  started_.erase(id);
  count_work(50us);
  Change change{{to_record(keys::of(keys::job, id), record)},
                {keys::of(keys::spec, id), keys::of(keys::run, id)}};
  release_held(live_.at(id), change);
  release_shown(live_.at(id), change);
  live_.extract(id).mapped().saves.erase(id, change);
  if (result) change.puts.push_back(std::move(*result));
  recorder_.change(std::move(change));
  publisher_.tell(notice(id));
  if (planted("flip-in-a-results-items")) record.outputs.at(0).name.front() ^= 1;
  changed_();
}

void JobTable::remove(JobId id) {
  seals_.erase(id);
  const JobRecord record = std::move(kept_.extract(id).mapped());
  ++gone_;
  Queue& queue = queues_.at(record.summary.queue);
  queue.kept.erase(id);
  if (queue.kept.empty()) queues_.erase(record.summary.queue);
  room_.subtract(record);
  const Token token{record.summary.user, record.token};
  Change change{{to_record(keys::of(keys::token, id), token)},
                {keys::of(keys::job, id), keys::of(keys::result, id)}};
  forgotten_.contains(id) ? forgotten_.remove(id) : forgotten_.give_up_inputs(id);
  forget_old_tokens(change);
  // An archive can bring back a forgotten job whose key has since been given to another.
  if (tokens_.contains(token) && tokens_.at(token) == id) tokens_.erase(token);
  spend(token, id);
  recorder_.change(std::move(change));
  publisher_.tell(notice(id));
}

void JobTable::remove_forgotten(JobId id) {
  forgotten_.remove(id);
  publisher_.tell(notice(id));
}

void JobTable::spend(const Token& token, JobId id) {
  last_removed_[token] = id;
  spent_ids_.insert(id);
  spent_tokens_.emplace_back(host_.now(), token, id);
}

void JobTable::forget_old_tokens(Change& change) {
  constexpr Duration latest_copy = 10min;
  constexpr std::size_t most_at_once = 100;
  for (; !spent_tokens_.empty() && change.erases.size() < most_at_once; spent_tokens_.pop_front()) {
    const auto& [removed_at, token, id] = spent_tokens_.front();
    if (host_.now() - removed_at <= latest_copy) return;
    if (removed_with(token) == id) last_removed_.erase(token);
    spent_ids_.erase(id);
    change.erases.push_back(keys::of(keys::token, id));
  }
}

JobId JobTable::Queue::first_live() const {
  if (live.empty() || planted("release-out-of-order")) return std::numeric_limits<JobId>::max();
  return *live.begin();
}

std::optional<JobId> JobTable::release_waits_for(const JobSummary& job) const {
  const JobId first = queues_.at(job.queue).first_live();
  return first < job.id ? std::optional(first) : std::nullopt;
}

bool JobTable::released(const JobSummary& job) const {
  return has_ended(job.state) && !release_waits_for(job);
}

/// No fence is higher than it needs to be, since a setback of the records may bring the job back.
control::JobNotice JobTable::notice(JobId id) {
  constexpr auto all = std::numeric_limits<std::uint32_t>::max();
  if (id > last_id_ || !check_items(id)) return {id};
  const Epoch spared = forgotten_.skipped(id);
  if (const auto found = live_.find(id); found != live_.end()) {
    const LiveJob& live = found->second;
    const Epoch fence = live.run.last_used() + (live.run.active ? 0 : 1);
    const Progress none;
    const Progress& saved = live.progress ? *live.progress : none;
    // An epoch that is over can record nothing more, so what it wrote since the save is garbage.
    if (saved.epoch < fence) return {id, fence, fence - 1, all, live.saved_items(), 0, spared};
    return {id, fence, saved.epoch, saved.save, live.saved_items(), 0, spared};
  }
  const auto record = kept_.find(id);
  if (record == kept_.end() && forgotten_.contains(id)) return {id, forgotten_.last_fence()};
  if (record == kept_.end()) return {id, forgotten_.last_fence(), all, all, {}, 0, 0, true};
  const Epoch last = std::max(record->second.epoch, spared);
  return {id, last + 1, last, all, record->second.outputs, 0, spared, true};
}

/// A movie's notice names thousands of items, so each job's is made and sorted once.
std::vector<ItemId> JobTable::garbage_among(std::vector<ItemId> items) {
  std::map<JobId, control::JobNotice> notices;
  std::erase_if(items, [&](const ItemId& item) {
    if (!notices.contains(item.job)) std::ranges::sort((notices[item.job] = notice(item.job)).keep);
    const control::JobNotice& of_job = notices.at(item.job);
    return std::pair(item.epoch, item.save) > std::pair(of_job.epoch, of_job.save) ||
           std::ranges::binary_search(of_job.keep, item) || item.is_spared(of_job.spared);
  });
  return items;
}

}  // namespace adhex::queues
