// Archives that are folders on a file system which all machines share. An object is a file in the
// job's own folder there.
//
// Such a file system can hang for good. So each operation has a thread of its own, which nobody
// waits for: one that takes too long has failed, and the process can end without it.
#pragma once

#include <filesystem>
#include <memory>

#include "protocol/archive.hpp"

namespace adhex::os {

/// An operation has failed once it has taken this long, and a second more for each 256 KiB.
inline constexpr Duration archive_patience = std::chrono::seconds(20);

class RealHost;

/// `host` must outlive what this returns, and all that it opens. A node never makes a job's folder,
/// so it can't mistake a file system that is not mounted for an empty archive.
OpenArchive archive_folders(RealHost& host, Duration patience = archive_patience);

/// For the client: makes the job's folder if need be, and lists it. Throws a bad-input Failure if
/// it can't, and Interrupted once `interrupted` says so.
std::vector<std::string> prepare_archive_folder(const std::filesystem::path& location,
                                                const std::string& key,
                                                const std::function<bool()>& interrupted);

}  // namespace adhex::os
