#include "queues/forgotten.hpp"

#include "control/clock_ids.hpp"

namespace adhex::queues {
namespace {

/// For each unit of a setback's number, which is 100 or more above the last one's.
constexpr JobId ids_each = 1'000'000;
constexpr Epoch epochs_each = 10'000;
constexpr Epoch least_leap = 100;
/// Each jump has a random part, in case the clock was set back with the disks. It is half a second
/// of the clock, and a restart takes longer.
constexpr JobId spread = 500'000;
/// For a clock that is plainly wrong, so that chance alone must keep two copies' ids apart.
constexpr JobId blind_spread = 1'000'000'000;

/// Early releases recorded less of a setback, but jumped to ids that show its number.
JobId setback_shown_by(JobId id) { return id < control::first_clock_id ? id / ids_each : 0; }

/// The records may lack some of such a job's inputs: a cotangent, or all.
bool is_incomplete(const control::JobRecord& record) {
  return (has_ended(record.summary.state) && !record.has_result_record()) ||
         record.pause == Pause::wanted;
}

}  // namespace

void Forgotten::load(const Record& record) {
  recorded_ = control::from_record<control::ForgottenRecord>(record);
  noticed_ = recorded_.naming;
  if (recorded_.skipped == 0)
    recorded_.skipped = static_cast<Epoch>(setback_shown_by(last_id())) * epochs_each;
}

void Forgotten::infer_from(JobId last_id) {
  const JobId number = setback_shown_by(last_id);
  if (number < least_leap) return;
  recorded_ = {{{0, number * ids_each}}, {}, static_cast<Epoch>(number) * epochs_each};
}

JobId Forgotten::floor_after_restart(JobId known, JobId clock) {
  const JobId least = std::max(known, control::first_clock_id);
  return clock > least ? clock : least + blind_spread / 10 + host_.random() % blind_spread;
}

JobId Forgotten::jump_above(JobId known, JobId other) {
  return std::max(known, other) + 1 + host_.random() % spread;
}

Record Forgotten::add(const Record& setback, JobId known, JobId floor,
                      const std::map<JobId, control::JobRecord>& kept) {
  const JobId number = control::keys::id_in(setback.key);
  control::ForgottenRecord replaced;
  if (!setback.value.empty()) replaced = control::from_record<control::ForgottenRecord>(setback);
  JobId last_replaced = replaced.naming.empty() ? 0 : *replaced.naming.rbegin();
  for (const auto& [before, last] : replaced.ranges) last_replaced = std::max(last_replaced, last);
  recorded_.ranges.emplace_back(
      known, jump_above(known, std::max({floor, number * ids_each, last_replaced})));
  recorded_.skipped = std::max(recorded_.skipped, static_cast<Epoch>(number) * epochs_each);
  if (!setback.value.empty()) {
    recorded_.removed.merge(replaced.removed);
    // A restore from the archive names its head with no nodes, and supersedes the heads before it.
    for (const auto& [head, nodes] : recorded_.archive_folders) {
      control::ArchiveFolders& others = replaced.archive_folders;
      if (nodes.empty()) others.erase(others.begin(), others.lower_bound(head));
    }
    recorded_.update_archive_folders(replaced.archive_folders);
    for (const auto& [id, epoch] : replaced.revived) {
      // The epoch 0 only says that the replaced records had this job.
      if (kept.contains(id) && (epoch == 0 || kept.at(id).summary.state == JobState::done))
        continue;
      Epoch& last = recorded_.revived[id];
      last = std::max(last, std::min(epoch, recorded_.skipped));
    }
    for (const JobId id : replaced.naming) {
      if (kept.contains(id) && !is_incomplete(kept.at(id))) continue;
      // A removal in these records knew nothing of what the job has done in the others.
      if (!kept.contains(id)) recorded_.removed.erase(id);
      noticed_.insert(*recorded_.naming.insert(id).first);
      ADHEX_CHECK(kept.contains(id) || contains(id));
    }
  }
  return control::to_record(control::keys::forgotten, recorded_);
}

JobId Forgotten::add_gap(JobId known, JobId highest) {
  const JobId end = jump_above(known, highest);
  recorded_.gaps.emplace(known, end);
  recorder_.change({{control::to_record(control::keys::count, end),
                     control::to_record(control::keys::forgotten, recorded_)},
                    {control::keys::restart}});
  return end;
}

void Forgotten::pass(const control::ForgottenRecord& other, std::uint64_t terms) {
  recorded_.gaps.insert(other.gaps.begin(), other.gaps.end());
  recorded_.skipped_terms += terms;
}

void Forgotten::note_archive_folders(const control::ArchiveFolders& folders) {
  if (recorded_.archive_folders == folders) return;
  recorded_.archive_folders = folders;
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

Epoch Forgotten::last_fence() const { return recorded_.skipped + least_leap * epochs_each; }

bool Forgotten::has_taken_back(const control::JobRecord& ended) const {
  const auto found = recorded_.revived.find(ended.summary.id);
  return found != recorded_.revived.end() && found->second > 0 && ended.epoch <= found->second;
}

void Forgotten::name(const std::set<JobId>& ids) {
  if (ids.empty()) return;
  recorded_.naming.insert(ids.begin(), ids.end());
  noticed_.insert(ids.begin(), ids.end());
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

void Forgotten::remove(JobId id) {
  recorded_.removed.insert(id);
  recorded_.revived.erase(id);
  recorded_.naming.erase(id);
  noticed_.erase(id);
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

void Forgotten::give_up_inputs(JobId id) {
  if (recorded_.naming.erase(id) == 0) return;
  noticed_.erase(id);
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

void Forgotten::notice(JobId id) {
  if (contains(id)) noticed_.insert(id);
}

bool Forgotten::may_name_inputs() const {
  constexpr Duration all_nodes_reviewed = 10min;
  return !noticed_.empty() ||
         (!recorded_.ranges.empty() && host_.now() - since_ < all_nodes_reviewed);
}

}  // namespace adhex::queues
