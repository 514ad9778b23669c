// Where `run` keeps a fit's iterations if it is given no archive, so that a kill or a reboot does
// not cost the fit. It is an archive beside --out, which a short run never makes, and which goes
// when the result arrives. None of its failures fails the run.
#pragma once

#include <filesystem>

#include "client/submission.hpp"
#include "protocol/archive.hpp"

namespace adhex::app {

class KeptProgress {
 public:
  /// Looks for what an earlier run has kept beside `out`. See client::open_archive().
  KeptProgress(const std::filesystem::path& out, client::Submission& submission);

  const ArchiveUse& use() const { return use_; }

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

  std::filesystem::path folder_;
  const client::Submission& submission_;
  ArchiveUse use_;
  std::optional<client::Clock::time_point> due_;  ///< Until it has tried to make the folder.
};

}  // namespace adhex::app
