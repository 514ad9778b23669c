// Holds a simulated cluster to its promises. It looks at the disks, at each transaction as it takes
// effect, and at what clients are told, and takes no node's word for anything.
#pragma once

#include <map>
#include <set>

#include "control/saves.hpp"
#include "protocol/job_calls.hpp"
#include "sim/sharing_audit.hpp"
#include "sim/sim_cluster.hpp"
#include "sim/work_audit.hpp"

namespace adhex::sim {

class Audit {
 public:
  explicit Audit(SimCluster& cluster);

  template <class... Args>
  void expect(bool holds, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds && violation_.empty()) violation_ = fmt::format(format, std::forward<Args>(args)...);
  }
  /// The first broken promise, or "".
  const std::string& violation() const { return violation_; }

  /// A fault took this file from the machine, so its lack is not the cluster's doing.
  void excuse(const std::string& file, const std::string& machine);

  /// Jobs may then rightly compute for long without a save.
  void note_tight_disks() { has_tight_disks_ = true; }

  void saw_submitted(const std::string& token, JobId id);
  /// `asked` is when the call was first made.
  void saw_status(const JobStatus& status, Duration asked);
  /// `queue` is empty for the list of all queues.
  void saw_released(const std::string& queue, JobId after, const std::vector<JobSummary>& jobs);

  /// `status` shows every node as up and sound, and warns of nothing. The leader had heard of
  /// all that the nodes found before `known`.
  void saw_calm(Duration known);

  /// What is amiss on the disks of a cluster at rest: garbage, damage, or too few copies.
  std::string untidiness(bool inputs_too);
  /// The nodes that hold a job's blocks at present, each job's driver first.
  std::vector<std::vector<NodeName>> placements() const;
  std::size_t saves() const { return saves_; }
  /// When a job last ended, or saved a step beyond all that it had saved. See also saw_round().
  Duration last_advance() const { return last_advance_; }
  /// How often a job went back behind a step that was saved, or gave up its checkpoints.
  std::size_t fallbacks() const { return fallbacks_; }
  /// How many of those freed the save at once, as a job does to make room for its result.
  std::size_t saves_freed() const { return saves_freed_; }
  /// How many epochs ran beats side by side, and how many had other teams than the one before.
  std::size_t team_epochs() const { return team_epochs_; }
  std::size_t regroupings() const { return regroupings_; }
  const WorkAudit::Counts& resumptions() const { return work_.counts(); }

 private:
  struct Save {
    Save(const Progress& progress, const Job& job);
    /// Whether this is what a failed check leaves of `whole`, and so claims nothing new.
    bool remains_of(const Save& whole) const;
    Position position;
    std::vector<ItemId> items;  ///< With those of the beats that it has left over.
    std::vector<PieceId> pieces;
    /// Set if this is a save less its passes: its epoch, in or after which a check must fail.
    std::optional<Epoch> cut_from;
  };
  struct History {
    std::optional<Epoch> last_failed_check;
    control::JobRecord record;
    Job job;
    control::RunRecord run;
    std::deque<Save> saves;
    /// From when the records had each as the one to show. Null stands for none.
    std::vector<std::pair<Duration, const Save*>> shown;
    std::optional<Epoch> left_epoch;  ///< For its held save, in the present transaction.
    std::optional<Position> furthest_saved;
    Epoch furthest_epoch = 1;         ///< That saved it.
    int most_coarse_evaluations = 0;  ///< That any save had finished.
    std::optional<Progress> last_save;
    std::optional<Progress> held;
    std::optional<Progress> shown_save;  ///< The last that was recorded whole.
    Manifest result;
    bool removed = false;
  };
  using Copies = std::map<PieceId, std::set<std::string>>;  ///< The machines of each piece.

  void count_zones();
  void committed(const Transaction& transaction);
  void check_job(const control::JobRecord& record);
  void check_run(JobId id, const control::RunRecord& run);
  void check_save(JobId id, const Progress& progress);
  bool is_a_return(JobId id, const Progress& progress);
  void check_shown(JobId id);
  void saw_round(JobId id, Epoch epoch);
  void check_saved(const std::vector<PieceId>& pieces, const std::string& what,
                   bool without_the_lost = false);
  void check_zones(const std::vector<PieceId>& pieces, const std::string& what,
                   bool without_the_lost = false);
  void check_released(const JobSummary& job);
  Copies copies(bool sound_only, bool without_the_lost = false);
  std::set<PieceId> kept_pieces() const;

  SimCluster& cluster_;
  std::string violation_;
  std::map<JobId, History> jobs_;
  JobId highest_listed_ = 0;
  std::map<std::string, JobId> tokens_;
  std::map<JobId, control::RecordedSaves> recorded_;
  Copies excused_;
  std::set<NodeName> recorded_down_;
  bool has_tight_disks_ = false;
  std::size_t saves_ = 0;
  Duration last_advance_{};
  std::size_t fallbacks_ = 0;
  std::size_t saves_freed_ = 0;
  std::size_t team_epochs_ = 0;
  std::size_t regroupings_ = 0;
  WorkAudit work_{[this](const std::string& violation) { expect(false, "{}", violation); },
                  [this](JobId id, Epoch epoch) { saw_round(id, epoch); }};
  SharingAudit sharing_{[this](const std::string& violation) { expect(false, "{}", violation); }};
  std::optional<Duration> had_one_zone_at_;  ///< When a node's view last showed only one as up.
  std::optional<Duration> led_with_one_zone_at_;  ///< The same, of a leader's own view.
};

/// Each block's piece of each item. Those of a pass have one for each team.
std::vector<PieceId> pieces_of(const Manifest& manifest, const Job& job);

}  // namespace adhex::sim
