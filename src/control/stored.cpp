#include "control/stored.hpp"

#include <algorithm>
#include <charconv>
#include <limits>
#include <tuple>

#include "base/codec.hpp"
#include "model/registry.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::control {
namespace {

bool is_in_any(const auto& ranges, JobId id) {
  return std::ranges::any_of(
      ranges, [id](const auto& range) { return id > range.first && id <= range.second; });
}

}  // namespace

std::string keys::of(std::string_view prefix, JobId id) {
  return fmt::format("{}{:012}", prefix, id);
}

bool keys::is_upkeep(std::string_view key) {
  const auto upkeep = {leader, count,   forgotten, job, life,  node,
                       parts,  removal, restart,   run, token, setback_prefix};
  return std::ranges::any_of(upkeep, [&](const char* prefix) { return key.starts_with(prefix); });
}

JobId keys::id_in(std::string_view key) {
  JobId id = 0;
  std::from_chars(key.data() + key.rfind('/') + 1, key.data() + key.size(), id);
  return id;
}

Hash checksum_of(Job job) {
  // Such a Recording changes no bit, and a job of an earlier release had none.
  const auto only_reports = [](const model::Recording& r) {
    return !r.pixelated && !r.screened && r.held_out_seed == 0 && r.held_out_patch == 0;
  };
  job.provenance = {};  // The same job may be submitted again later, or from another folder.
  job.accepted.clear();
  job.notes.clear();
  job.owner.clear();
  job.lists.clear();
  // Nor is it another job for what a release decides.
  job.numerics = 0;
  job.fit.fields_first = false;
  job.fit.recovery.reset();
  job.problem.upgraded = false;
  job.problem.settled_numerics = 0;
  if (model::is_built_in(job.problem.model)) job.problem.model_version.clear();
  for (model::BlockInfo& block : job.problem.blocks) block.stored = 0;
  for (model::Beat& beat : job.problem.beats) {
    if (!beat.recording) continue;
    beat.recording->unreached_offset = 0;
    beat.recording->skips_dead_cells = false;
    beat.recording->parts_unreached = false;
    if (only_reports(*beat.recording)) beat.recording.reset();
  }
  return checksum(encode(job).view());
}

template <class T>
Record to_record(std::string key, const T& value) {
  Record record{std::move(key), encode(std::tuple(record_format, encode(value)))};
  count_coding(record.value);
  return record;
}

template <class T>
T from_record(const Record& record) {
  count_coding(record.value);
  try {
    const auto [format, payload] = decode<std::tuple<std::uint32_t, Bytes>>(record.value);
    if (format > record_format) {
      fail("it has format {}, and this adhex reads only up to format {}", format, record_format);
    }
    return decode<T>(payload);
  } catch (const Failure& failure) {
    fail("can't read the record '{}': {}", record.key, failure.what());
  }
}

Bytes setback_over(const std::vector<std::pair<std::string, Bytes>>& replaced,
                   const std::vector<std::pair<std::string, Bytes>>& restored) {
  ForgottenRecord forgotten;
  JobId last_id = 0;
  ForgottenRecord setback;
  const auto revive = [&](JobId id, Epoch epoch) {
    setback.revived[id] = std::max(setback.revived[id], epoch);
  };
  for (const auto& [key, value] : replaced) {
    if (key.starts_with(keys::spec) || key.starts_with(keys::result))
      setback.naming.insert(keys::id_in(key));
    // `restore` also lists the jobs that have left no result, so their ids must be known.
    if (key.starts_with(keys::job)) revive(keys::id_in(key), 0);
    if (key.starts_with(keys::result)) revive(keys::id_in(key), std::numeric_limits<Epoch>::max());
    if (key == keys::forgotten) forgotten = from_record<ForgottenRecord>({key, value});
    if (key.starts_with(setback_prefix) && !value.empty()) {
      auto unseen = from_record<ForgottenRecord>({key, value});  // By any leader.
      setback.naming.merge(unseen.naming);
      setback.ranges.insert(setback.ranges.end(), unseen.ranges.begin(), unseen.ranges.end());
      setback.update_archive_folders(unseen.archive_folders);
      for (const auto& [id, epoch] : unseen.revived) revive(id, epoch);
    }
    if (key == keys::count) last_id = from_record<JobId>({key, value});
  }
  setback.ranges.emplace_back(0, last_id);
  setback.naming.merge(forgotten.naming);
  for (const auto& [id, epoch] : forgotten.revived) revive(id, epoch);
  forgotten.update_archive_folders(setback.archive_folders);
  setback.archive_folders = forgotten.archive_folders;
  for (const auto& [key, value] : restored) {
    if (!key.starts_with(keys::spec)) continue;
    const JobId id = keys::id_in(key);
    if (id <= last_id && !setback.naming.contains(id) && !forgotten.contains(id))
      setback.removed.insert(id);
  }
  return to_record({}, setback).value;
}

bool JobRecord::is_known_as(const Job& job) const {
  return numerics == numerics_version && checksum == checksum_of(job);
}

bool ForgottenRecord::contains(JobId id) const {
  return (is_in_range(id) || is_in_gap(id) || naming.contains(id)) && !removed.contains(id);
}

bool ForgottenRecord::is_all_skipped(JobId last_id) const {
  JobId reached = 0;
  for (const auto& [before, last] : ranges) {
    if (before == reached) reached = last;
  }
  return reached == last_id && naming.empty() && removed.empty();
}

void ForgottenRecord::update_archive_folders(const ArchiveFolders& later) {
  for (const auto& [head, nodes] : later) {
    for (const NodeName& node : nodes) {
      for (auto earlier = archive_folders.begin(); earlier != archive_folders.end();) {
        const bool is_left = earlier->second.erase(node) > 0 && earlier->second.empty();
        earlier = is_left ? archive_folders.erase(earlier) : std::next(earlier);
      }
    }
  }
  for (const auto& [head, nodes] : later) archive_folders[head].insert(nodes.begin(), nodes.end());
}

bool ForgottenRecord::is_in_range(JobId id) const { return is_in_any(ranges, id); }

bool ForgottenRecord::is_in_gap(JobId id) const { return is_in_any(gaps, id); }

#define ADHEX_STORED(T)                             \
  template Record to_record(std::string, const T&); \
  template T from_record<T>(const Record&)

ADHEX_STORED(Bytes);
ADHEX_STORED(Claim);
ADHEX_STORED(ForgottenRecord);
ADHEX_STORED(ClusterLife);
ADHEX_STORED(JobId);
ADHEX_STORED(Token);
ADHEX_STORED(JobRecord);
ADHEX_STORED(NodeRecord);
ADHEX_STORED(PartsRecord);
ADHEX_STORED(Progress);
ADHEX_STORED(RunRecord);
ADHEX_STORED(SpecRecord);
ADHEX_STORED(ResultRecord);

}  // namespace adhex::control
