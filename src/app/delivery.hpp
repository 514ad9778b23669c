// Writes a result that exists nowhere else, so that a full or vanished folder does not lose it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "formats/result_folder.hpp"

namespace adhex::app {

/// The folder's absolute path, with `suffix` after its name.
std::string name_beside(const std::filesystem::path& folder, const std::string& suffix);
/// A new name, so that the user's folder stays free for a sound result.
std::filesystem::path place_beside(const std::filesystem::path& folder, const std::string& suffix);

/// Moves the folder `later` to the place of `earlier`, which is deleted. Returns where it then is.
std::filesystem::path take_place(const std::filesystem::path& later,
                                 const std::filesystem::path& earlier);

/// Has `write` make a result in place of the one in `folder`. If the new one `is_unfinished` too,
/// the one with more iterations stays. Files that the new one lacks are kept beside `folder`.
void replace_result(const std::filesystem::path& folder, bool is_unfinished,
                    const std::function<void(const std::filesystem::path&)>& write);

/// The archive::key_of() the job whose result the folder has, or else nothing.
std::string job_hash_in(const std::filesystem::path& folder);
/// Whether the folder has a finished result of any job.
bool has_result(const std::filesystem::path& folder);
/// Whether it has this one. Jobs that differ only in labels, places or times may share a digest.
bool has_result(const std::filesystem::path& folder, const formats::Result& result);

/// Calls `write` with `folder`. If that place fails, it tries new folders in the working folder and
/// in TMPDIR, and throws a Failure that names the one that took the result. If all fail, it says so
/// and tries again, until it is interrupted. Within an allocation, a copy in TMPDIR does not count,
/// and is kept only until another place takes the result, unless that `is_archived`.
void deliver(const std::filesystem::path& folder,
             const std::function<void(const std::filesystem::path&)>& write,
             bool is_archived = false);

/// As deliver(), for a `write` that throws setup::Doubted unless its second argument is true. A
/// doubted result goes beside `folder`, and a bad-input Failure gives the doubt and that place.
void deliver_examined(const std::filesystem::path& folder,
                      const std::function<void(const std::filesystem::path&, bool)>& write,
                      bool is_archived = false);

}  // namespace adhex::app
