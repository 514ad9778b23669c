#include "archive/cluster/backup.hpp"

#include <charconv>

namespace adhex::archive {

namespace keys = control::keys;

namespace {

/// What one job's folder gives.
class FolderReader {
 public:
  FolderReader(const ArchiveContents& archive, std::string key)
      : archive_(archive), key_(std::move(key)), names_(archive.list(key_)) {}

  /// Empty if nothing of the job is sound.
  StoredRecords records(JobId id, std::vector<std::string>& warnings) {
    const std::optional<Entry> end = furthest(Rank::Stage::result, warnings);
    if (end && !has_inputs_after(end->stamp)) return end->records;
    const std::optional<Entry> inputs = furthest(Rank::Stage::inputs, warnings);
    if (end && !(inputs && outranks(*inputs, end->stamp, id))) return end->records;
    const std::optional<control::JobRecord> record = inputs ? record_in(*inputs, id) : std::nullopt;
    if (!inputs || !record || (has_ended(record->summary.state) && !end_without_packs_.empty()))
      return end_without_packs_;
    StoredRecords found = inputs->records;
    if (found.contains(keys::of(keys::spec, id))) {
      found[keys::of(keys::job, id)] = control::to_record({}, queued(*record)).value;
    }
    return found;
  }

 private:
  bool has_inputs_after(const Stamp& end) const {
    const std::optional<Stamp> inputs = Catalogue(names_, unsound_).inputs();
    return inputs && inputs->writer > end.writer;
  }

  control::JobRecord queued(control::JobRecord record) const {
    record.attended &= !has_ended(record.summary.state);  // Its caller has long gone.
    record.summary.state = JobState::queued;
    record.summary.loss.reset();
    record.outputs.clear();
    if (Catalogue(names_, unsound_).furthest(Rank::Stage::progress)) {
      record.archive_news.has = "an iteration";
      record.attended = false;  // Or it could be given up before its iteration is back.
    }
    return record;
  }

  std::optional<Entry> furthest(Rank::Stage stage, std::vector<std::string>& warnings) {
    while (true) {
      const Catalogue listed(names_, unsound_);
      const std::optional<Stamp> stamp = listed.furthest(stage);
      if (!stamp) return std::nullopt;
      const Bytes object = archive_.get(key_, stamp->entry_name());
      auto read = whole_entry(object, key_, *stamp, listed);
      if (auto* entry = std::get_if<Entry>(&read)) return std::move(*entry);
      const auto& error = std::get<ArchiveError>(read);
      if (!error.is_of_object()) bad_input("{}", error.reason);
      warnings.push_back(fmt::format("in {}, {}", key_, error.reason));
      unsound_.insert(*stamp);
      if (stage == Rank::Stage::result && error.kind == ArchiveError::Kind::missing &&
          end_without_packs_.empty())
        end_without_packs_ = std::get<Entry>(from_object(object, key_, *stamp)).records;
    }
  }

  const ArchiveContents& archive_;
  std::string key_;
  std::vector<std::string> names_;
  std::set<Stamp> unsound_;
  /// For a job that ended before its inputs were archived. With these, its user can still rerun it.
  StoredRecords end_without_packs_;
};

void mark_for_recall(JobId id, StoredRecords& records) {
  const auto found = records.find(keys::of(keys::job, id));
  if (found == records.end()) return;
  auto record = control::from_record<control::JobRecord>({found->first, found->second});
  if (!record.has_result_record()) return;
  record.awaits_recall = true;
  found->second = control::to_record({}, record).value;
}

std::uint64_t highest_term(const std::vector<std::string>& names) {
  std::uint64_t highest = 0;
  for (const std::string& name : names) {
    std::uint64_t term = 0;
    std::from_chars(name.data(), name.data() + name.size(), term);
    if (name == restore_mark(term) || HeadName::parse(name)) highest = std::max(highest, term);
  }
  return highest;
}

/// Those that are not known to have been removed. The head may be older than some folders.
std::map<JobId, std::vector<std::string>> wanted_folders(const ArchiveContents& archive,
                                                         const Head& head) {
  std::map<JobId, std::vector<std::string>> folders;
  for (const std::string& name : archive.list(jobs_key(head.life.id))) {
    if (head.strangers.contains(name)) continue;
    const JobId id = job_in(name);
    if (id > head.last_id || head.kept.contains(id) || head.forgotten.contains(id))
      folders[id].push_back(name);
  }
  for (const auto& [before, last] : head.kept.ranges) {
    for (JobId id = before + 1; id <= last; ++id) folders.try_emplace(id);
  }
  return folders;
}

/// Whatever a node or the archive still has of a job that does not come back must not be freed.
control::ForgottenRecord forgotten_by(const Backup& backup, const Head& head, JobId last_id) {
  control::ForgottenRecord forgotten = head.forgotten;
  std::erase_if(forgotten.naming,
                [&](JobId id) { return backup.records.contains(keys::of(keys::job, id)); });
  forgotten.skipped_terms = 0;  // A restore's own terms are above those of all heads.
  JobIds lacking;
  for (const JobId id : backup.lacking) {
    lacking.append(id);
    forgotten.naming.insert(id);
    forgotten.removed.erase(id);
  }
  std::ranges::copy(lacking.ranges, std::back_inserter(forgotten.ranges));
  forgotten.ranges.emplace_back(head.last_id, last_id);
  return forgotten;
}

}  // namespace

std::string restore_mark(std::uint64_t term) { return fmt::format("{:019}.restore", term); }

Backup read_backup(const ArchiveContents& archive, const ForEach& for_each) {
  const std::vector<std::string> names = archive.list(cluster_key);
  const std::vector<HeadName> heads = heads_among(names);
  if (heads.empty()) bad_input("the archive has no cluster's records, or is not mounted here");
  if (std::ranges::count(heads, heads.front().life, &HeadName::life) < std::ssize(heads)) {
    bad_input("two clusters have written heads to the archive; remove the other's {}/*.head",
              cluster_key);
  }
  const std::optional<Head> sound = latest_head(archive);
  Head head = sound.value_or(Head{{heads.front().life}});
  head.forgotten.archive_folders = {{heads.front().text(), {}}};
  Backup backup{head.life, highest_term(names)};
  if (!sound) backup.warnings.emplace_back("no head is sound, so jobs may be lacking unnoticed");

  struct Reading {
    JobId id = 0;
    std::vector<std::string> folders;
    StoredRecords records;
    std::vector<std::string> warnings;
  };
  std::vector<Reading> jobs;
  for (auto& [id, folders] : wanted_folders(archive, head))
    jobs.push_back({id, std::move(folders)});
  for_each(jobs.size(), [&](std::size_t number) {
    Reading& job = jobs[number];
    if (job.folders.size() == 1) {
      job.records = FolderReader(archive, jobs_key(head.life.id) + '/' + job.folders.front())
                        .records(job.id, job.warnings);
    } else if (job.folders.size() > 1) {
      job.warnings.push_back(
          fmt::format("forked records have given the id {} to several jobs, in {}", job.id,
                      fmt::join(job.folders, " and ")));
    }
  });
  for (Reading& job : jobs) {
    job.records.empty() ? void(backup.lacking.insert(job.id)) : void(++backup.jobs);
    mark_for_recall(job.id, job.records);
    backup.records.merge(job.records);
    std::ranges::move(job.warnings, std::back_inserter(backup.warnings));
  }
  const JobId last_id = std::max(head.last_id, jobs.empty() ? 0 : jobs.back().id);
  for (const Record& record :
       {control::to_record(keys::count, last_id), control::to_record(keys::life, head.life),
        control::to_record(keys::forgotten, forgotten_by(backup, head, last_id))})
    backup.records[record.key] = record.value;
  return backup;
}

}  // namespace adhex::archive
