#include "formats/result/draft.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <map>
#include <vector>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "formats/mapping.hpp"

namespace adhex::formats {
namespace {

namespace fs = std::filesystem;

const std::string draft_prefix = ".adhex-partial-";
const char* const draft_name = "result";  ///< As in Draft::path().
/// Beside a draft whose files are being moved: their names, first the one that is moved last.
const char* const list_name = "moving";

/// Absolute, with links followed and no trailing slash, so that it has a parent and a name.
fs::path resolved(const fs::path& folder) {
  const fs::path path = fs::weakly_canonical(fs::absolute(folder));
  return path.has_filename() ? path : path.parent_path();
}

/// What a killed command had moved from its draft into `folder`, if it had not moved all: each
/// name, with its place in that draft.
std::map<std::string, fs::path> half_moved(const fs::path& folder) {
  std::map<std::string, fs::path> places;
  for (const fs::path& holder : fs::directory_iterator(folder)) {
    if (!holder.filename().native().starts_with(draft_prefix)) continue;
    const fs::path draft = holder / draft_name;
    std::ifstream list(holder / list_name);
    std::string name;
    if (!std::getline(list, name) || !fs::exists(draft / name)) continue;
    while (std::getline(list, name)) {
      if (!fs::exists(draft / name)) places[name] = draft / name;
    }
  }
  return places;
}

/// A new file system has lost+found, and a command that was killed leaves its draft.
bool holds_nothing(const fs::path& folder) {
  const std::map<std::string, fs::path> left = half_moved(folder);
  return std::all_of(fs::directory_iterator(folder), {}, [&](const fs::directory_entry& entry) {
    const std::string name = entry.path().filename();
    return name == "lost+found" || name.starts_with(draft_prefix) || left.contains(name);
  });
}

[[noreturn]] void refuse_to_overwrite() {
  bad_input("it already exists, and is never overwritten; remove it or choose another");
}

/// Of the nearest folder that exists.
void check_writable(fs::path place) {
  while (!fs::exists(place)) place = place.parent_path();
  if (!fs::is_directory(place) || ::access(place.c_str(), W_OK | X_OK) != 0) {
    bad_input("{} is not a folder that you can write to", place.string());
  }
}

}  // namespace

void check_vacant(const fs::path& folder) {
  const fs::path place = resolved(folder);
  if (fs::exists(place) && !(fs::is_directory(place) && holds_nothing(place)))
    refuse_to_overwrite();
  check_writable(place);
}

void check_new_file(const fs::path& file) {
  if (!file.has_filename()) bad_input("it does not end in the name of a file");
  if (fs::exists(fs::symlink_status(file)) || fs::exists(resolved(file))) refuse_to_overwrite();
  check_writable(resolved(file));
}

void write_new_file(const fs::path& file, std::string_view text) {
  check_new_file(file);
  const Draft draft(file);
  draft.write("file", text);
  sync_to_disk(draft.path() / "file");
  check_new_file(file);
  fs::rename(draft.path() / "file", resolved(file));
}

Draft::Draft(const fs::path& folder) : target_(resolved(folder)) {
  fs::create_directories(target_.parent_path());
  std::string name =
      (fs::exists(target_) ? target_ : target_.parent_path()) / (draft_prefix + "XXXXXX");
  if (::mkdtemp(name.data()) == nullptr) {
    throw fs::filesystem_error("", std::error_code(errno, std::generic_category()));
  }
  holder_ = name;
  // mkdtemp's folder is private. This one gets the permissions that the user's umask gives.
  fs::create_directory(path());
}

Draft::~Draft() {
  std::error_code ignored;
  fs::remove_all(holder_, ignored);
}

void Draft::write(const std::string& name, std::string_view text) const {
  std::ranges::copy(text, map_for_writing(path() / name, text.size()).data.get());
}

void Draft::publish(const fs::path& last) const {
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(path()))
    sync_to_disk(file);
  if (fs::exists(target_)) return move_files_in(last);
  sync_to_disk(path());
  fs::rename(path(), target_);
  sync_to_disk(target_.parent_path());
}

/// The lock keeps two commands from mixing their results, where the file system has locks. What a
/// killed command has left goes back into its draft, so nothing is deleted.
void Draft::move_files_in(const fs::path& last) const {
  const Descriptor lock(::open(target_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  ::flock(lock.get(), LOCK_EX);
  if (!holds_nothing(target_)) {
    throw fs::filesystem_error("", std::make_error_code(std::errc::directory_not_empty));
  }
  for (const auto& [name, place] : half_moved(target_)) {
    if (fs::exists(target_ / name)) fs::rename(target_ / name, place);
  }
  std::vector<fs::path> files(fs::directory_iterator(path()), {});
  std::erase(files, path() / last);
  std::string list = last.native() + '\n';
  for (const fs::path& file : files) list += file.filename().native() + '\n';
  write(fs::path("..") / list_name, list);
  for (const fs::path& made : {holder_ / list_name, holder_}) sync_to_disk(made);
  std::vector<fs::path> moved;
  try {
    for (const fs::path& file : files)
      fs::rename(file, moved.emplace_back(target_ / file.filename()));
    sync_to_disk(target_);
    fs::rename(path() / last, moved.emplace_back(target_ / last));
    sync_to_disk(target_);
  } catch (...) {
    std::error_code ignored;
    for (const fs::path& file : moved) fs::remove_all(file, ignored);
    throw;
  }
}

}  // namespace adhex::formats
