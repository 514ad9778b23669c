// Where `run` keeps a fit's iterations if it is given no archive, so that a kill or a reboot does
// not cost the fit. It is an archive beside --out, which a short run never makes, and which goes
// when the fit ends or its user stops it. None of its failures fails the run.
//
// For as long as it has the job's folder, that job's result in --out is only a stopgap, which the
// same command replaces.
#pragma once

#include <filesystem>

#include "client/submission.hpp"
#include "protocol/archive.hpp"

namespace adhex::app {

class KeptProgress {
 public:
  /// Looks for what an earlier run has kept beside `out`. See client::open_archive().
  KeptProgress(const std::filesystem::path& out, client::Submission& submission);

  /// Whether `out` may hold a stopgap, of any job.
  static bool lies_beside(const std::filesystem::path& out);

  const ArchiveUse& use() const { return use_; }
  /// Whether `out` held this job's stopgap at the start.
  bool has_stopgap() const { return has_stopgap_; }
  /// Makes the result that is about to be written a stopgap, even if no iteration is kept.
  void mark_unfinished() const;

  /// Call it while the job runs. It makes the folder once the run has lasted some seconds, and then
  /// returns true, so that the caller has the archiving begin.
  bool prepare_if_due();

  /// Removes it, but for other jobs' iterations and foreign files. Returns whether anything went.
  bool remove() const;
  /// For a run that ends without its result: says where the progress is, if there is any.
  void leave() const;

 private:
  /// Another user could put any state in a folder of theirs.
  bool is_there_and_ours() const;
  void open(client::Submission& submission);

  std::filesystem::path out_;
  std::filesystem::path folder_;
  const client::Submission& submission_;
  ArchiveUse use_;
  bool has_stopgap_ = false;
  std::optional<client::Clock::time_point> due_;  ///< Until it has tried to make the folder.
};

}  // namespace adhex::app
