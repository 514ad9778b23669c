// When a job's next save is worth archiving. A fit's iteration is, unless iterations are so quick
// that writing each would take a noticeable share of the job's processor time. A step within an
// evaluation is, once a period.
#pragma once

#include "archive/writer.hpp"

namespace adhex::archive {

/// A lost node fails a write or two, and that is no news of the archive.
inline constexpr int cluster_failures_borne = 4;

/// An archive that has failed for less than this may only be throttling, or changing servers.
inline constexpr Duration longest_passing_error = std::chrono::seconds(20);

class Pace {
 public:
  Pace(Duration now, Duration period) : period_(period), began_(now) {}

  /// Takes what the job has computed in its present epoch.
  void hear(const Effort& effort);
  void begin_write(Duration now);
  void end_write(Duration now, const Writer::Written& written);

  /// Writes that have failed since the last that did not.
  int failures() const { return failures_; }
  /// Whether the user should hear of the last write's error.
  bool is_news(const ArchiveError& error) const {
    return error.kind != ArchiveError::Kind::cluster || failures_ >= cluster_failures_borne;
  }
  /// After a failure it leaves the archive alone for a while.
  bool rests(Duration now) const { return now < not_before_; }
  bool step_is_due(Duration now) const { return now - began_ >= period_; }
  bool iteration_is_due(Duration now) const { return owed_seconds_ <= 0 || step_is_due(now); }

 private:
  Duration period_;
  Duration began_;  ///< The last write.
  Duration not_before_{};
  int failures_ = 0;
  double heard_seconds_ = 0;
  double owed_seconds_ = 0;  ///< That the job must compute to make up for the last write.
};

}  // namespace adhex::archive
