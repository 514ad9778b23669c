// What the records hold. A new leader loads all of "state/", which has a small record for each
// node and kept job, and the large ones of unfinished jobs only. A result is loaded when asked for.
//
//   leader              Claim
//   state/count         the last JobId
//   state/forgotten     ForgottenRecord
//   state/job/ID        JobRecord
//   state/life          ClusterLife
//   state/node/NAME     NodeRecord
//   state/parts/SET     PartsRecord a large record lies in parts; see record_parts.hpp
//   state/progress/ID   Progress    until the job ends
//   state/removal/ID    Bytes       the removed job's folder, until a head of the archive lacks it
//   state/reserve/ID    Progress    the save that a job has gone back behind, until it passes it
//   state/run/ID        RunRecord   until the job ends
//   state/save/N/ID     Bytes       the Nth difference from that Progress; see saves.hpp
//   state/setback/N     ForgottenRecord with `naming` and `removed`; see protocol/records.hpp
//   state/shown/ID      Progress    the save that is shown, while later ones lack copies
//   state/spec/ID       SpecRecord  until the job ends
//   state/token/ID      Token       for some minutes after the job was removed
//   result/ID           ResultRecord
//   body/...            the parts that a large job's spec and result share; see record_parts.hpp
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "control/demand.hpp"
#include "control/messages.hpp"
#include "protocol/records.hpp"

namespace adhex::control {

/// Raised by a change that an older build would misread. A field added at the end needs none.
inline constexpr std::uint32_t record_format = 8;

struct Claim {
  /// The term is the revision at which the claim was first written, so that write has 0 here.
  LeaderId leader;
  std::uint64_t serial = 0;  ///< Counts the leader's transactions.
  ADHEX_FIELDS(leader, serial)
};

struct NodeRecord {
  Offer offer;
  std::uint32_t slot = 0;
  bool down = false;
  bool draining = false;
  bool left = false;
  std::uint64_t changes = 0;  ///< See jobs::ChangeNode.
  /// Whether the cluster had only ever had one machine when this was written. Not before format 4.
  std::optional<bool> single_machine;
  /// If its machine gets no blocks until the operator resumes it: the job whose check it failed.
  std::optional<JobId> barred;
  Duration absent_for{};  ///< As far as leaders have counted it.
  bool lapsed = false;    ///< It has `left` by staying away, so even the same process may return.
  /// It restarted while it had the only copies of pieces. See leader/doubted_disks.hpp.
  bool disk_in_doubt = false;
  ADHEX_FIELDS(offer, slot, down, draining, left, changes, single_machine, barred, absent_for,
               lapsed, disk_in_doubt)
};

/// A user, and what made their submission unique.
using Token = std::pair<std::string, std::string>;

struct JobRecord {
  JobSummary summary;
  std::string token;
  int steps = 0;
  int beats = 0;
  std::uint64_t bytes = 0;  ///< Of its large record.
  bool stop = false;
  std::vector<ItemId> outputs;  ///< Once it is done, or is refused with a preview.
  /// How it stood when it ended.
  Epoch epoch = 0;
  Position position;
  double seconds = 0;
  Hash checksum;  ///< Of the job, to tell a retry from another job with the same token.
  bool attended = false;
  bool abandoned = false;
  Pause pause = Pause::none;
  bool keeps_job = false;  ///< It has no outcome, and yet a ResultRecord.
  std::optional<ArchiveUse> archive;
  ArchiveNews archive_news;    ///< It is recorded only along with other changes.
  std::uint32_t numerics = 0;  ///< Of the release that made `checksum`. It is 0 before format 8.
  /// By the latest submission with its key. Before format 8 only the job itself has that.
  std::optional<Accepted> accepted;
  bool lacks_result = false;  ///< It is done, but see queues/lost_results.hpp.
  /// It was restored from the cluster's archive, and its arrays have yet to be read back.
  bool awaits_recall = false;
  ADHEX_FIELDS(summary, token, steps, beats, bytes, stop, outputs, epoch, position, seconds,
               checksum, attended, abandoned, pause, keeps_job, archive, archive_news, numerics,
               accepted, lacks_result, awaits_recall)

  /// By its checksum, which shows nothing if another release made it.
  bool is_known_as(const Job& job) const;
  bool has_outcome() const { return summary.state == JobState::done || !outputs.empty(); }
  bool has_result_record() const { return has_outcome() || keeps_job; }
};

/// With the demand in it, a leader can place a job whose model it lacks itself.
struct SpecRecord {
  Job job;
  Demand demand;
  ADHEX_FIELDS(job, demand)
};

struct ShownSave {
  std::optional<Position> position;  ///< With none, no step is shown as saved.
  std::vector<ItemId> items;         ///< They are not freed.
  ADHEX_FIELDS(position, items)
};

/// The checks that a job has failed, in work that it has not yet got past.
struct FailedChecks {
  Position last_beat;               ///< Of that work. See Trouble::last_beat.
  std::vector<std::string> causes;  ///< One for each failure.
  std::set<NodeName> suspects;      ///< Where they failed, unless the job has run there again.
  ADHEX_FIELDS(last_beat, causes, suspects)
};

/// See placement::Turn.
struct TurnRecord {
  Duration lasted{};
  Duration waited{};
  std::array<JobId, 2> passed{};
  bool is_later = false;
  bool was_given = false;
  std::optional<JobId> given_to;
  ADHEX_FIELDS(lasted, waited, passed, is_later, was_given, given_to)
};

struct RunRecord {
  Epoch epoch = 0;
  bool active = false;  ///< Whether `epoch` may still record.
  Placement placement;
  std::vector<Share> shares;
  std::vector<Interruption> interruptions;
  std::optional<double> seconds;  ///< From when the job first had its inputs on its nodes.
  int unsound_in_a_row = 0;
  int unsound = 0;
  Epoch skipped = 0;  ///< Epochs up to this one may have run in records that were set back.
  std::vector<NodeName> avoided;  ///< The nodes on which it has failed, the latest last.
  /// Seconds since it first missed a piece, unless it has saved something new since.
  std::optional<double> waited_for_holders;
  /// In place of its furthest save, until that is known to be on two machines.
  std::optional<ShownSave> shown;
  Epoch upgraded_after = 0;          ///< Up to this epoch it may have needed less.
  std::vector<NodeName> crashed_on;  ///< In its own code, since it last got further.
  FailedChecks failed_checks;
  Epoch restored = 0;  ///< The pieces that it took from its archive name the epochs up to this one.
  /// The evaluations in which a check has failed, until the job's own archive has a mark that says
  /// so. Each is given as the first two numbers of an archive::Rank.
  std::set<std::pair<std::uint32_t, std::uint32_t>> unmarked;
  TurnRecord turn;
  ADHEX_FIELDS(epoch, active, placement, shares, interruptions, seconds, unsound_in_a_row, unsound,
               skipped, avoided, waited_for_holders, shown, upgraded_after, crashed_on,
               failed_checks, restored, unmarked, turn)

  Epoch last_used() const { return std::max({epoch, skipped, restored}); }
  /// Whether it has not run since the records were set back.
  bool is_set_back() const { return skipped > epoch; }
};

/// The folders under a cluster's archive's path: the name of a head in each, and the nodes that
/// last saw it. See archive/cluster/survey.hpp.
using ArchiveFolders = std::map<std::string, std::set<NodeName>>;

struct ForgottenRecord {
  std::vector<std::pair<JobId, JobId>> ranges;  ///< Each from after its first id up to its second.
  /// Those of them that were removed since, and jobs that a setback has brought back from removal.
  std::set<JobId> removed;
  Epoch skipped = 0;       ///< No epoch before the last setback was higher. It is 0 until format 4.
  std::set<JobId> naming;  ///< Jobs that named inputs of which these records know nothing.
  /// Like `ranges`, but skipped without a setback, since other records may have jobs under them.
  std::set<std::pair<JobId, JobId>> gaps;
  std::uint64_t skipped_terms = 0;  ///< Added to a leader's term in the names of archived heads.
  /// Jobs whose results a restore has knowingly taken back, and up to which epoch.
  std::map<JobId, Epoch> revived;
  ArchiveFolders archive_folders;
  // Format 6 has a flag after these, which a new field must step over.
  ADHEX_FIELDS(ranges, removed, skipped, naming, gaps, skipped_terms, revived, archive_folders)

  /// Whether the job is forgotten, provided that it is not kept.
  bool contains(JobId id) const;
  bool is_in_range(JobId id) const;
  bool is_in_gap(JobId id) const;
  /// Whether setbacks have skipped all ids up to this one, and know of no job under any.
  bool is_all_skipped(JobId last_id) const;
  /// What a node has seen later replaces what it saw before.
  void update_archive_folders(const ArchiveFolders& later);
};

struct ResultRecord {
  Job job;
  Outcome outcome;
  ADHEX_FIELDS(job, outcome)
};

struct PartsRecord {
  std::string set;
  std::uint64_t count = 0;
  bool in_use = false;                   ///< Whether a record points to them.
  std::string key;                       ///< Of that record.
  std::vector<Hash> sums;                ///< Of each part.
  std::string inherited;                 ///< The set of the spec that a result has replaced.
  std::set<std::uint64_t> in_inherited;  ///< The parts that lie there.
  ADHEX_FIELDS(set, count, in_use, key, sums, inherited, in_inherited)
};

namespace keys {
inline constexpr const char* leader = "leader";
inline constexpr const char* state = "state/";
inline constexpr const char* count = "state/count";
inline constexpr const char* forgotten = "state/forgotten";
inline constexpr const char* job = "state/job/";
inline constexpr const char* life = "state/life";
inline constexpr const char* node = "state/node/";
inline constexpr const char* parts = "state/parts/";
inline constexpr const char* progress = "state/progress/";
inline constexpr const char* removal = "state/removal/";
inline constexpr const char* reserve = "state/reserve/";
/// The clock_id() of the last restart of the records, until the ids have passed it.
inline constexpr const char* restart = "state/restart";
inline constexpr const char* run = "state/run/";
inline constexpr const char* save = "state/save/";
inline constexpr const char* shown = "state/shown/";
inline constexpr const char* spec = "state/spec/";
inline constexpr const char* token = "state/token/";
inline constexpr const char* result = "result/";
inline constexpr const char* body = "body/";

/// Counted ids get 12 digits, and begin with 0. Those from the clock have 15. So keys sort as ids
/// do, and none is a prefix of another.
std::string of(std::string_view prefix, JobId id);
JobId id_in(std::string_view key);
/// Whether a leader may write it though no job was submitted, saved, ended or removed. Records that
/// differ only in such keys may replace each other (etcd/lines.hpp).
bool is_upkeep(std::string_view key);
}  // namespace keys

Hash checksum_of(Job job);

/// The value of a setback that replaces these records. Throws a Failure if it can't read them. It
/// is a ForgottenRecord, whose `ranges` cover the ids that they have given. Give the records that
/// are `restored` only if those are of the same life, and earlier.
Bytes setback_over(const std::vector<std::pair<std::string, Bytes>>& replaced,
                   const std::vector<std::pair<std::string, Bytes>>& restored = {});

template <class T>
Record to_record(std::string key, const T& value);

/// Throws a Failure that names the record if it is damaged or of a newer format.
template <class T>
T from_record(const Record& record);

}  // namespace adhex::control
