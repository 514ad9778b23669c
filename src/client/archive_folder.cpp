#include "client/archive_folder.hpp"

#include "archive/catalogue.hpp"
#include "archive/entry.hpp"
#include "client/earlier_fit.hpp"
#include "os/archive_folders.hpp"

namespace adhex::client {

OpenedArchive open_archive(const std::filesystem::path& folder, double seconds,
                           Submission& submission, const Patience& patience) {
  constexpr double year = 365 * 24 * 3600;
  if (folder.empty()) bad_input("the archive's folder has an empty name");
  // Python's Path makes "s3:/bucket" of "s3://bucket".
  if (folder.begin()->native().ends_with(':'))
    bad_input("the archive {} is a URL, and an archive must be a folder", folder.native());
  if (!(seconds >= 0 && seconds <= year))
    bad_input("the time between two archived steps is from 0 to {} s, not {}", year, seconds);
  const std::filesystem::path location = std::filesystem::absolute(folder);
  const os::ArchiveReader reader(location, patience.interrupted);
  const auto list_entries = [&] {
    return archive::Catalogue(reader.prepare(archive::key_of(submission.job())), {}).entries();
  };
  std::vector<archive::Stamp> entries = list_entries();
  std::string earlier_key;
  if (entries.empty() && submission.job().kind == JobKind::fit) {
    earlier_key = take_up_earlier_fit(location, submission, patience);
    entries = list_entries();
  }
  return {{location, std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)),
           earlier_key},
          !entries.empty() || !earlier_key.empty(),
          !entries.empty() && entries.front().rank.stage == archive::Rank::Stage::result};
}

}  // namespace adhex::client
