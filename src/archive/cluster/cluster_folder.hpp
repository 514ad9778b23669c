// Keeps one folder under the archive's path up to date, or its bucket: see survey.hpp.
//
// The records do not say which jobs it has, so a new leader begins from its last head.
#pragma once

#include "archive/cluster/copier.hpp"
#include "archive/cluster/heads.hpp"
#include "archive/cluster/sweeper.hpp"

namespace adhex::archive {

class ClusterFolder {
 public:
  /// See Heads for `last_head` and `looked`.
  ClusterFolder(const ClusterContext& context, const Removals& removals, HeadName& last_head,
                const std::optional<HeadName>& landmark,
                std::function<void(const ClusterFolder&)> looked);

  /// Does what is due. Call it several times a second.
  void go_on();
  /// No job counts as being there until its files have been looked at, whatever a head says.
  void compare_all();

  const FolderContext& context() const { return context_; }
  const Heads& heads() const { return heads_; }
  bool has_answered() const { return is_listed_ || error_; }
  bool is_ready() const { return heads_.is_established() && has_begun_; }
  bool is_busy() const { return copier_.is_busy(); }
  bool was_empty() const { return heads_.was_empty(); }
  bool has_later_jobs() const;
  bool may_have(JobId id) const { return sweeper_.may_have_folder(id); }
  /// Whether its last head says so.
  bool shows_removal(JobId id) const { return written_.has_removed(id); }
  Holding has(JobId id) const { return copier_.has(id); }

  std::optional<std::string> trouble() const;
  /// Adds its warnings, but for trouble().
  ArchiveStatus describe(std::vector<std::string>& warnings);

 private:
  /// A round looks at the heads, writes one, and frees what was removed.
  void begin_round();
  void take_in(const Head& head, const std::vector<std::string>& removed);
  void write_first(Head head);
  void begin_from(const Head& found);
  void disown_copies();
  void stand_back();
  void list_then(Callback listed);
  void end_round(const std::optional<ArchiveError>& error);
  std::vector<std::string> addresses() const;
  /// Changes whenever the head would.
  Hash gist() const;
  Head make_head() const;
  /// As Sweeper::folders_of_removed(). A restore could still bring those jobs back.
  std::vector<std::string> note_removed();

  Couriers couriers_;
  FolderContext context_;
  const Removals& removals_;
  Heads heads_;
  Sweeper sweeper_{context_};
  Copier copier_{context_, std::bind_front(&Sweeper::add, &sweeper_)};
  std::optional<Head> found_;  ///< Until the copier has begun from it.
  Head written_;
  bool trusts_heads_ = true;
  bool has_begun_ = false;
  bool is_listed_ = false;
  bool is_in_round_ = false;
  Hash gist_;               ///< At the start of the last round.
  std::uint64_t gone_ = 0;  ///< JobTable::gone() at the last note_removed().
  std::optional<Duration> has_removed_since_;
  std::optional<Duration> is_unreadable_since_;
  Duration earliest_round_{};
  Duration latest_round_{};
  Duration next_listing_{};
  std::optional<ArchiveError> error_;  ///< Of the last round.
  Lifetime lifetime_;
};

}  // namespace adhex::archive
