// A process that crashes in a job's code leaves a note that names the job, for its next start. A
// signal from another process leaves none, nor does a power cut.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace adhex::os {

/// Returns the job that the last process's note names, and removes that note. Call it once.
std::optional<std::uint64_t> keep_crash_note(const std::filesystem::path& file);

/// From now on, a process that has left a note becomes its program anew, with the same id and
/// arguments. So no job takes a node away. The option `inherited` and its value are left out.
void restart_after_notes(std::string_view inherited);
/// Does that now, without a note.
void restart_now();
/// For a process that was told to end, since the new one would not know that.
void never_restart();

/// For a thread that is about to end the process. If a job's code wants that, it counts as a crash.
void crash_if_in_job();

/// While it lives, a crash of this thread is put down to `job`, unless that is 0.
class InJob {
 public:
  explicit InJob(std::uint64_t job);
  ~InJob();
  InJob(const InJob&) = delete;
  InJob& operator=(const InJob&) = delete;

  /// That of this thread, or 0.
  static std::uint64_t current();
};

}  // namespace adhex::os
