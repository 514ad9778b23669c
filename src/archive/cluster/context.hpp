// What all parts of a lasting cluster's archive work with, on the leader.
#pragma once

#include "archive/cluster/layout.hpp"
#include "archive/relayed_archive.hpp"
#include "archive/surroundings.hpp"
#include "queues/result_reader.hpp"

namespace adhex::archive {

struct ClusterContext : Surroundings {
  std::string location;
  control::Recorder& recorder;
  const control::Publisher& publisher;
  queues::ResultReader& results;
  Dispatch& dispatch;

  /// For the user.
  std::string failure(const ArchiveError& error) const {
    return fmt::format("the archive {} fails: {}", location, error.reason);
  }
  std::string key_of(const std::string& folder) const {
    return jobs_key(publisher.life().id) + '/' + folder;
  }
  /// Null once the job has been removed.
  const control::JobRecord* find_record(JobId id) const {
    const auto found = job_table.kept().find(id);
    return found == job_table.kept().end() ? nullptr : &found->second;
  }
};

/// For one of the folders that nodes see at the location.
struct FolderContext : ClusterContext {
  Couriers& couriers;

  std::unique_ptr<Archive> open(const std::string& key) const {
    return open_through(couriers, {location, key});
  }
};

}  // namespace adhex::archive
