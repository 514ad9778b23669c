#include "client/archive_folder.hpp"

#include "archive/catalogue.hpp"
#include "archive/cluster/layout.hpp"
#include "archive/entry.hpp"
#include "client/earlier_fit.hpp"
#include "os/archives.hpp"

namespace adhex::client {

OpenedArchive open_archive(const std::filesystem::path& folder, double seconds,
                           Submission& submission, const Patience& patience) {
  constexpr double year = 365 * 24 * 3600;
  const std::string location = os::archive_location(folder);
  if (!(seconds >= 0 && seconds <= year))
    bad_input("the time between two archived steps is from 0 to {} s, not {}", year, seconds);
  const os::ArchiveReader reader(location, patience.interrupted);
  const auto list_entries = [&] {
    return archive::Catalogue(reader.prepare(archive::key_of(submission.job())), {}).entries();
  };
  std::vector<archive::Stamp> entries = list_entries();
  std::string earlier_key;
  std::vector<std::string> notes;
  if (entries.empty() && submission.job().kind == JobKind::fit) {
    earlier_key = take_up_earlier_fit(location, submission, patience, notes);
    entries = list_entries();
  }
  return {{location, std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)),
           earlier_key},
          !entries.empty() || !earlier_key.empty(),
          !entries.empty() && entries.front().rank.stage == archive::Rank::Stage::result,
          std::move(notes)};
}

std::string open_cluster_archive(const std::string& given, const Patience& patience) {
  std::string location = os::archive_location(given);
  os::ArchiveReader(location, patience.interrupted).prepare(archive::cluster_key);
  return location;
}

bool has_cluster_records(const std::string& location, const Patience& patience) {
  const os::ArchiveReader reader(location, patience.interrupted);
  return !archive::heads_among(reader.list(archive::cluster_key)).empty();
}

}  // namespace adhex::client
