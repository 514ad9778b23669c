// Writes a leader's heads, and finds out from the others' whether the archive is this cluster's.
//
// An archive belongs to one life of one cluster, and there to the highest term. Terms grow through
// restores too. So a cluster that was made afresh, or one that a restored cluster has replaced,
// changes nothing in it. Nor does one that lacks its last jobs, as when all disks were rolled back,
// unless it has taken jobs of its own since. It then skips the archive's ids and keeps their jobs.
//
// The archive is the folder with the *recorded* head, whose term the records keep. Another that two
// machines share stands in for it while no machine sees that head, and takes its place in the
// records once every machine has been heard. The latest head is the landmark of all errands.
#pragma once

#include "archive/cluster/context.hpp"

namespace adhex::archive {

class Heads {
 public:
  Heads(const ClusterContext& context, std::uint64_t term);

  enum class Owner : std::uint8_t { unknown, this_leader, other_life, later_records, later_jobs };
  /// As of the last listing. It is unknown if that has failed, but later jobs are remembered.
  Owner owner() const { return has_later_jobs_ ? Owner::later_jobs : owner_; }
  /// Whether a listing has shown one of this leader's heads, and the archive to be its own.
  bool is_established() const { return established_.has_value(); }
  /// Whether the last look has found a folder that other machines see too. One without a head
  /// can't be told from a node's own.
  bool is_shared() const { return couriers_.landmark().has_value(); }
  /// If not, take_found() will give another head.
  bool has_read() const { return has_read_; }
  /// Gives a head once at the start, and again if the archive has been emptied or replaced. All
  /// that was known of the archive is void then. The head is blank if none is sound.
  std::optional<Head> take_found() { return std::exchange(found_, std::nullopt); }

  void look(Archive::Done done);
  /// Call it after a look that has shown the archive to be this leader's. It keeps the head before.
  void write(const Head& head, Archive::Done done);

 private:
  bool has_recorded_head(const std::vector<std::string>& names) const;
  WitnessSearch::HeadNumber recorded_head(const std::vector<std::string>& names) const;
  /// Of the machines that the last search for a witness did not hear.
  std::vector<NodeName> unheard() const;
  std::optional<ArchiveError> take(const WitnessSearch::Verdict& verdict);
  void record(const HeadName& witnessed);
  void forget();
  void take_listing(const Archive::Done& done);
  void read_first_sound(std::vector<HeadName> names, Archive::Done done);
  void judge(Head latest);
  bool has_gone_on_without(const Head& latest) const;
  void take_over(const Head& latest);

  queues::JobTable& job_table_;
  const membership::MemberTable& members_;
  Couriers& couriers_;
  std::string location_;
  std::unique_ptr<Archive> archive_;
  std::shared_ptr<void> witness_search_;
  std::set<std::string> heard_;
  bool is_stand_in_ = false;  ///< The listed folder is not the recorded one.
  HeadName last_;             ///< That it has tried to write.
  std::optional<HeadName> established_;
  Owner owner_ = Owner::unknown;
  std::vector<std::string> listed_;
  bool has_read_ = false;
  bool has_later_jobs_ = false;
  std::optional<Head> found_;
};

}  // namespace adhex::archive
