// The leader's part of archiving, for all its jobs. docs/archive.md says what users see of it.
//
// Only the marks that a job owes are recorded. A new leader is a new writer, and begins with a
// listing.
#pragma once

#include <map>

#include "archive/archived_job.hpp"

namespace adhex::archive {

class Archiver {
 public:
  explicit Archiver(Surroundings around) : around_(std::move(around)) {}

  /// Throws a bad-input Failure unless `user` may have a job use this archive.
  static void check(const User& user, const jobs::Tie& tie);

  /// Call it for each live job before the scheduler sees it. It ignores one without an archive.
  void adopt(JobId id);
  /// Call these before and after the rest of the leader takes a driver's report.
  void before_report(const control::Report& report);
  void after_report(JobId id);
  /// Throws a bad-input Failure if the job has no archive.
  ArchivedJob& job(JobId id);
  void receive(const NodeName& from, const control::ArchiveReply& reply) {
    dispatch_.receive(from, reply);
  }
  /// For the cluster's own archive.
  Dispatch& dispatch() { return dispatch_; }

 private:
  void tick_later();

  Surroundings around_;
  Dispatch dispatch_{around_.host, around_.members};
  std::map<JobId, ArchivedJob> jobs_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
