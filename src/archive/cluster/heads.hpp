// Writes a leader's heads, and finds out from the others' whether the archive is this cluster's.
//
// An archive belongs to one life of one cluster, and there to the highest term. Terms grow through
// restores too. So a cluster that was made afresh, or one that a restored cluster has replaced,
// changes nothing in it. Nor does one that lacks its last jobs, as when all disks were rolled back,
// unless it has taken jobs of its own since. It then skips the archive's ids and keeps their jobs.
//
// The latest head is the landmark of all errands, so they reach no other folder.
#pragma once

#include "archive/cluster/context.hpp"

namespace adhex::archive {

class Heads {
 public:
  /// `last` is the last name that this leader has used in any folder. `landmark` is the folder's
  /// latest head, if it has any. `looked` runs after each listing, even one that has failed.
  Heads(const FolderContext& context, HeadName& last, const std::optional<HeadName>& landmark,
        Callback looked);

  enum class Owner : std::uint8_t { unknown, this_leader, other_life, later_records, later_jobs };
  /// As of the last listing. It is unknown if that has failed, but later jobs are remembered.
  Owner owner() const { return has_later_jobs_ ? Owner::later_jobs : owner_; }
  /// Whether a listing has shown one of this leader's heads, and the archive to be its own.
  bool is_established() const { return established_.has_value(); }
  /// Whether the last listing that did not fail has shown another owner.
  bool was_anothers() const { return was_anothers_; }
  /// Whether the last listing has found another folder in its place.
  bool is_gone() const { return is_gone_; }
  /// Whether the last head that was read has skipped these records' next id by a setback.
  bool is_of_a_later_restore() const { return is_of_a_later_restore_; }
  /// Whether a listing has shown no head.
  bool was_empty() const { return was_empty_; }
  const std::optional<HeadName>& landmark() const { return landmark_; }
  /// Whether a listing of this folder since that time can have had this latest head, or none.
  bool may_have_been_latest(const std::optional<HeadName>& head, Duration since) const;
  /// If not, take_found() will give another head.
  bool has_read() const { return has_read_; }
  /// Gives a head once at the start, and again if the archive has been emptied or replaced. All
  /// that was known of the archive is void then. The head is blank if none is sound.
  std::optional<Head> take_found() { return std::exchange(found_, std::nullopt); }

  void look(Archive::Done done);
  /// Call it after a look that has shown the archive to be this leader's. It keeps the head before.
  void write(const Head& head, Archive::Done done);

 private:
  void set_landmark(const std::optional<HeadName>& latest);
  void forget();
  void take_listing(const Archive::Done& done);
  void read_first_sound(std::vector<HeadName> names, Archive::Done done);
  void judge(Head latest);
  bool has_gone_on_without(const Head& latest) const;
  void take_over(const Head& latest);

  const FolderContext& context_;
  queues::JobTable& job_table_;
  std::unique_ptr<Archive> archive_;
  HeadName& last_;
  Callback looked_;
  std::optional<HeadName> landmark_;
  /// Recent heads that were listed or put there, and when a later one was first listed.
  std::map<std::optional<HeadName>, Duration> latest_until_;
  bool was_anothers_ = false;
  bool is_gone_ = false;
  bool was_empty_ = false;
  std::optional<HeadName> established_;
  Owner owner_ = Owner::unknown;
  std::vector<std::string> listed_;
  bool has_read_ = false;
  bool has_later_jobs_ = false;
  bool is_of_a_later_restore_ = false;
  std::optional<Head> found_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
