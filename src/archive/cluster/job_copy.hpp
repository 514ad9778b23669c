// Brings one job's folder up to date, each time that the job has got further.
#pragma once

#include "archive/cluster/job_folder.hpp"
#include "archive/pace.hpp"

namespace adhex::archive {

/// The furthest that a folder is known to have of a job.
struct Holding {
  Rank rank;
  std::string text;  ///< For the user. It is empty for nothing.
  auto operator<=>(const Holding&) const = default;

  static Holding result() { return {{Rank::Stage::result}, "the result"}; }
};

class JobCopy {
 public:
  /// With `is_complete`, the job has ended, and the archive is taken to have all of it.
  JobCopy(const FolderContext& context, JobId id, bool is_complete);
  JobCopy(const JobCopy&) = delete;
  ~JobCopy() { hold({}); }

  /// Notes how far the job has come, and says whether to start() now. The job must be kept.
  bool is_due();
  void start();
  /// The next start takes nothing in the folder for granted.
  void doubt() { is_doubted_ = true; }
  /// The next start also reads back the packs of the inputs, and of the end or the iteration.
  void doubt_packs();
  /// Whether, since the last call, it has written such packs or failed to read them back.
  bool take_has_unread_packs() { return std::exchange(has_unread_packs_, false); }
  /// Those read back since the last call.
  std::uint64_t take_read_bytes() { return std::exchange(read_bytes_, 0); }

  bool is_busy() const { return is_busy_; }
  bool is_complete() const { return has_inputs_ && has_end_; }
  bool is_finished() const { return is_complete() && !is_doubted_ && !is_busy_; }
  /// Since when the archive has lacked something, if it does.
  const std::optional<Duration>& behind_since() const { return behind_since_; }
  Holding has() const;
  /// Why it is behind, if the user should know.
  std::optional<std::string> trouble() const;

 private:
  bool lacks_record(const control::JobRecord& record) const;
  bool lacks_iteration(const placement::LiveJob& live);
  void go_on();
  void load_end(const control::JobRecord& record);
  void open_folder(const control::JobRecord& record, const placement::LiveJob* live);
  void take_stock(bool needs_inputs);
  void read_back_next();
  void write_inputs(const control::JobRecord& record, const placement::LiveJob* live);
  void write_iteration(placement::LiveJob& live);
  /// Keeps these from being freed, in place of those before. Other folders may hold them too.
  void hold(std::vector<ItemId> items);
  void write_end(const control::JobRecord& record);
  bool has_met_another(const Writer::Written& written);
  void stop(const Writer::Written& last);

  const FolderContext& context_;
  JobId id_;
  Duration known_since_;
  Pace pace_;
  // What the archive has.
  bool has_inputs_;
  bool has_end_;
  bool has_record_;        ///< A restore would bring the job back, and with no other end.
  bool has_stop_ = false;  ///< That record says so.
  bool has_standing_result_ = false;  ///< See JobFolder.
  Rank iteration_{Rank::Stage::progress};
  std::string iteration_text_;
  std::set<Stamp> damaged_;  ///< Entries that look sound, and whose packs are not, or may yet go.
  // The job's last save, and the start of its evaluation.
  std::pair<Epoch, std::uint32_t> seen_save_;
  Rank seen_iteration_;
  /// A fit that was told to stop ends early, so what it saves from then on is not the job's.
  bool is_save_the_jobs_ = false;

  std::optional<Duration> behind_since_;
  std::optional<ArchiveError> error_;  ///< Of the last try.
  int inputs_failures_ = 0;            ///< In a row, and for no fault of the archive's.
  bool is_doubted_ = false;
  bool are_packs_doubted_ = false;
  bool has_unread_packs_ = false;
  std::uint64_t read_bytes_ = 0;
  bool is_busy_ = false;
  std::vector<ItemId> held_;
  std::vector<std::shared_ptr<const Entry>> to_read_back_;
  std::optional<ArchiveError> inputs_error_;          ///< In the present try.
  std::shared_ptr<const control::ResultRecord> end_;  ///< Likewise.
  std::unique_ptr<JobFolder> folder_;  ///< A running fit keeps it, so that its entries share packs.
  Lifetime lifetime_;
};

}  // namespace adhex::archive
