#include "app/kept_progress.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "app/delivery.hpp"
#include "app/terminal.hpp"
#include "app/waiting.hpp"
#include "archive/catalogue.hpp"
#include "archive/entry.hpp"
#include "client/archive_folder.hpp"
#include "client/earlier_fit.hpp"
#include "client/estimate.hpp"
#include "os/archives.hpp"
#include "os/caller.hpp"

namespace adhex::app {
namespace {

namespace fs = std::filesystem;

const std::string suffix = ".adhex-progress";
constexpr auto longest_unkept_run = std::chrono::seconds(5);
/// Three states at most are in the folder, and the nodes' own copy may share their disk.
constexpr std::uint64_t copies_to_have_room_for = 4;

/// Empty if it can't be listed.
std::vector<std::string> listing_of(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator next(folder, error); !error && next != fs::end(next);
       next.increment(error))
    names.push_back(next->path().filename());
  return names;
}

bool has_state(const fs::path& jobs_folder) {
  return !archive::Catalogue(listing_of(jobs_folder), {}).entries().empty();
}

}  // namespace

KeptProgress::KeptProgress(const fs::path& out, client::Submission& submission)
    : out_(out),
      folder_(name_beside(out, suffix)),
      submission_(submission),
      use_{.location = folder_,
           .period = std::chrono::seconds(static_cast<int>(client::default_archive_seconds)),
           .keeps = ArchiveUse::Keeps::iterations_on_call} {
  if (is_there_and_ours()) {
    const std::string written = job_hash_in(out);
    const bool is_unfinished = std::ranges::count(listing_of(folder_), written) > 0;
    open(submission);
    has_stopgap_ = is_unfinished &&
                   (written == archive::key_of(submission.job()) || written == use_.earlier_key);
  }
  if (use_.keeps == ArchiveUse::Keeps::iterations_on_call)
    due_ = client::Clock::now() + longest_unkept_run;
}

bool KeptProgress::lies_beside(const fs::path& out) {
  std::error_code unknown;
  return fs::is_directory(name_beside(out, suffix), unknown);
}

void KeptProgress::mark_unfinished() const {
  try {
    std::error_code unknown;
    fs::create_directories(folder_.parent_path(), unknown);
    os::ArchiveReader(folder_).prepare(archive::key_of(submission_.job()));
  } catch (const Failure& failure) {
    print_note(fmt::format("warning: the same command can't go on, since {}", failure.what()));
  }
}

void KeptProgress::open(client::Submission& submission) {
  try {
    const client::OpenedArchive opened = client::open_archive(
        folder_, client::default_archive_seconds, submission, terminal_patience());
    for (const std::string& note : opened.notes) print_note(note);
    if (!opened.has_state) {
      return print_note(
          fmt::format("{} has no iteration of this job, so it starts afresh. Another job's "
                      "iterations stay there until you delete them",
                      folder_.native()));
    }
    use_ = opened.use;
    use_.keeps = ArchiveUse::Keeps::iterations;
    print_note(fmt::format("the fit goes on from {}", folder_.native()));
  } catch (const os::Interrupted&) {
    throw;
  } catch (const client::UntakenFit&) {
    throw;
  } catch (const Failure& failure) {
    print_note(fmt::format("warning: the fit starts afresh, since {}", failure.what()));
  }
}

bool KeptProgress::is_there_and_ours() const {
  struct stat status {};
  return ::lstat(folder_.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

bool KeptProgress::prepare_if_due() {
  if (!due_ || client::Clock::now() < *due_) return false;
  due_.reset();
  try {
    std::error_code unknown;
    // They will be the result's parents, which must not be as private as an archive's.
    fs::create_directories(folder_.parent_path(), unknown);
    const std::uint64_t wanted = copies_to_have_room_for * client::estimate(submission_.job()).disk;
    if (fs::space(folder_.parent_path(), unknown).available < wanted)
      fail("the disk of {} has too little room to spare", folder_.native());
    os::ArchiveReader(folder_, terminal_patience().interrupted)
        .prepare(archive::key_of(submission_.job()));
    if (!is_there_and_ours()) fail("{} is another user's", folder_.native());
    return true;
  } catch (const os::Interrupted&) {
    throw;
  } catch (const Failure& failure) {
    print_note(
        fmt::format("warning: a kill would lose this fit, since {}. --archive keeps it elsewhere",
                    failure.what()));
    return false;
  }
}

bool KeptProgress::remove() const {
  if (!is_there_and_ours()) return false;
  bool has_removed = false;
  std::error_code ignored;
  const std::string own_key = archive::key_of(submission_.job());
  for (const std::string& key : listing_of(folder_)) {
    if (key.size() != Hash().hex().size()) continue;
    if (key != own_key && key != use_.earlier_key && has_state(folder_ / key)) continue;
    for (const std::string& name : listing_of(folder_ / key)) {
      if (archive::ObjectName::parse(name))
        has_removed |= fs::remove(folder_ / key / name, ignored);
    }
    ::rmdir((folder_ / key).c_str());
  }
  ::rmdir(folder_.c_str());
  return has_removed;
}

void KeptProgress::leave() const {
  if (!is_there_and_ours()) return;
  if (has_state(folder_ / archive::key_of(submission_.job()))) {
    print_note(
        fmt::format("the fit's progress stays in {}, and the same command goes on from there",
                    folder_.native()));
  } else if (use_.earlier_key.empty() && job_hash_in(out_) != archive::key_of(submission_.job())) {
    remove();
  }
}

}  // namespace adhex::app
