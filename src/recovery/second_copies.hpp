// Whether all that a job's save or result needs is on two machines. Nothing is shown as saved on
// any other ground.
//
// An item is known to be if its epoch began after the last loss of a member, a disk or a copy,
// since no write succeeds with less; or if a lookup has found it so since that loss. Inputs are
// always looked up. A new leader knows nothing, and the time of one machine or one zone ends like a
// loss.
#pragma once

#include <map>
#include <set>

#include "control/local_services.hpp"
#include "membership/member_table.hpp"
#include "placement/live_job.hpp"

namespace adhex::recovery {

/// One for each block, or in a pass for each block of each team.
std::vector<PieceId> pieces_of(const Manifest& manifest, const ItemId& item, const Job& job);
/// Those of all its items.
std::vector<PieceId> pieces_of(const Manifest& manifest, const Job& job);
std::vector<PieceId> inputs_of(const Job& job);

/// Items, each with the manifest that names it.
using NamedItems = std::vector<std::pair<const Manifest*, const ItemId*>>;
/// All that a save needs, which includes the items of the beats that it has left over.
NamedItems items_of(const Progress& save);
NamedItems items_of(const Manifest& manifest);
/// Those of the job's last save that its driver would wait for, since no pass makes them again.
NamedItems irreplaceable_items(const placement::LiveJob& live);

class SecondCopies {
 public:
  /// `looked` hears of the end of each lookup, outside any call.
  SecondCopies(Host& host, control::LocalServices& services, const membership::MemberTable& members,
               std::function<void(JobId)> looked);

  /// Call it with every change of the members.
  void members_changed();
  /// Any piece may have lost a copy.
  void note_loss();
  void begin_epoch(const placement::LiveJob& live);
  void keep_only(const placement::LiveJobs& live_jobs);

  /// Of `items` and the job's inputs. If it is not known, it looks some of them up, unless it
  /// has just done so in vain. So ask again.
  bool are_known(const placement::LiveJob& live, const NamedItems& items);

  /// What the lookups have found for a while.
  struct Lack {
    bool of_input = false;
    std::optional<Duration> none_since;  ///< If a piece is on no sound disk that answers.
    /// If every member says so too, and none has joined or gone since.
    std::optional<Duration> lost_since;
  };
  std::optional<Lack> lack(JobId id) const;
  /// Forgets the lack, since another manifest will be asked about.
  void look_anew(JobId id);
  /// Forgets what was found too, since the job has missed a piece.
  void forget(JobId id) { jobs_.erase(id); }

 private:
  struct Search {
    std::optional<Lifetime> open;
    control::Backoff again{100ms, 2s};
    std::optional<Duration> in_vain_since;
    std::optional<Lack> lack;

    /// The answers that are on their way may be out of date.
    void restart();
  };
  struct Known {
    std::optional<Epoch> first_epoch;  ///< That began since the last loss.
    std::set<ItemId> found;            ///< An input is an item of job 0.
    Search search;
  };
  /// An input has no manifest.
  using Unknown = std::vector<std::pair<const Manifest*, ItemId>>;
  void look_up(const placement::LiveJob& live, const Unknown& unknown);
  void conclude(Known& known, const std::vector<ItemId>& items, bool thorough, std::size_t fewest,
                bool lost);

  Host& host_;
  control::LocalServices& services_;
  const membership::MemberTable& members_;
  std::function<void(JobId)> looked_;
  std::vector<std::pair<NodeName, std::uint64_t>> holders_;  ///< Sorted, with their incarnations.
  bool has_two_zones_ = false;
  std::map<JobId, Known> jobs_;
};

}  // namespace adhex::recovery
