// What a client does with an archive before it submits a job. The nodes do all the rest.
#pragma once

#include <filesystem>

#include "client/submission.hpp"
#include "protocol/archive.hpp"

namespace adhex::client {

inline constexpr double default_archive_seconds = 60;

struct OpenedArchive {
  ArchiveUse use;
  // By its names alone:
  bool has_state = false;  ///< A save or the result.
  bool has_result = false;
  std::vector<std::string> notes;  ///< For the user.
};

/// Makes the job's own folder in `folder`. Throws a bad-input Failure if that can't be made or
/// read. `seconds` lie between two archived steps of one evaluation. A fit that an earlier release
/// began there replaces the submission's job: see earlier_fit.hpp.
OpenedArchive open_archive(const std::filesystem::path& folder, double seconds,
                           Submission& submission, const Patience& patience);

/// Makes the folder of a lasting cluster's archive, and gives the archive's location. Throws a
/// bad-input Failure if it can't be made or read.
std::string open_cluster_archive(const std::string& given, const Patience& patience);
/// Whether a cluster has written its records there.
bool has_cluster_records(const std::string& location, const Patience& patience);

}  // namespace adhex::client
