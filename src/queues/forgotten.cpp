#include "queues/forgotten.hpp"

namespace adhex::queues {
namespace {

/// For each unit of a setback's number, which is 100 or more above the last one's.
constexpr JobId ids_each = 1'000'000;
constexpr Epoch epochs_each = 10'000;
constexpr Epoch least_leap = 100;
/// No records are taken to have used more ids than this since any copy of them that is restored.
constexpr JobId most_unknown_ids = ids_each * least_leap / 2;
constexpr JobId least_gap = 500'000;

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
    recorded_.skipped = static_cast<Epoch>(last_id() / ids_each) * epochs_each;
}

void Forgotten::infer_from(JobId last_id) {
  const JobId number = last_id / ids_each;
  if (number < least_leap) return;
  recorded_ = {{{0, number * ids_each}}, {}, static_cast<Epoch>(number) * epochs_each};
}

/// Two setbacks that know nothing of each other can have one number, hence the random part.
Record Forgotten::add(const Record& setback, JobId known,
                      const std::map<JobId, control::JobRecord>& kept) {
  const JobId number = control::keys::id_in(setback.key);
  const JobId offset = host_.random() % most_unknown_ids;
  recorded_.ranges.emplace_back(known,
                                std::max(known + most_unknown_ids, number * ids_each) + offset);
  recorded_.skipped = std::max(recorded_.skipped, static_cast<Epoch>(number) * epochs_each);
  if (!setback.value.empty()) {
    auto replaced = control::from_record<control::ForgottenRecord>(setback);
    recorded_.removed.merge(replaced.removed);
    // A restore from the archive names its head with no nodes, and supersedes the heads before it.
    for (const auto& [head, nodes] : recorded_.archive_folders) {
      control::ArchiveFolders& others = replaced.archive_folders;
      if (nodes.empty()) others.erase(others.begin(), others.lower_bound(head));
    }
    recorded_.update_archive_folders(replaced.archive_folders);
    for (const auto& [id, epoch] : replaced.revived) {
      if (!kept.contains(id) || kept.at(id).summary.state != JobState::done)
        recorded_.revived[id] = std::min(epoch, recorded_.skipped);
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

/// The records that old disks have replaced may have skipped from the same id, hence the random
/// part.
JobId Forgotten::add_gap(JobId known, JobId highest) {
  const JobId end = std::max(known, highest) + least_gap + host_.random() % least_gap;
  recorded_.gaps.emplace(known, end);
  recorder_.change({{control::to_record(control::keys::count, end),
                     control::to_record(control::keys::forgotten, recorded_)}});
  return end;
}

void Forgotten::pass(const control::ForgottenRecord& other, std::uint64_t terms) {
  recorded_.gaps.insert(other.gaps.begin(), other.gaps.end());
  recorded_.skipped_terms += terms;
}

void Forgotten::set_had_archive(bool had) {
  if (std::exchange(recorded_.had_archive, had) != had)
    recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

void Forgotten::note_archive_folders(const control::ArchiveFolders& folders) {
  if (recorded_.archive_folders == folders) return;
  recorded_.archive_folders = folders;
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

Epoch Forgotten::last_fence() const { return recorded_.skipped + least_leap * epochs_each; }

bool Forgotten::has_taken_back(const control::JobRecord& ended) const {
  const auto found = recorded_.revived.find(ended.summary.id);
  return found != recorded_.revived.end() && ended.epoch <= found->second;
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
