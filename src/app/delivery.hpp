// Writes a result that exists nowhere else, so that a full or vanished folder does not lose it.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

namespace adhex::app {

/// A new name, so that the user's folder stays free for a sound result.
std::filesystem::path place_beside(const std::filesystem::path& folder, const std::string& suffix);

/// Of the result that the folder has, if it has one.
std::optional<std::string> digest_in(const std::filesystem::path& folder);

/// Calls `write` with `folder`. If that place fails, it tries new folders in the working folder and
/// in TMPDIR, and throws a Failure that names the one that took the result. If all fail, it says so
/// and tries again, until it is interrupted.
void deliver(const std::filesystem::path& folder,
             const std::function<void(const std::filesystem::path&)>& write);

/// As deliver(), for a `write` that throws setup::Doubted unless its second argument is true. A
/// doubted result goes beside `folder`, and a bad-input Failure gives the doubt and that place.
void deliver_examined(const std::filesystem::path& folder,
                      const std::function<void(const std::filesystem::path&, bool)>& write);

}  // namespace adhex::app
