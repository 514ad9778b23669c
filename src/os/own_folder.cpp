#include "os/own_folder.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>
#include <thread>

#include "os/files.hpp"

namespace adhex::os {
namespace {

struct LockFile {
  std::filesystem::path path;
  struct stat status {};
};

/// Never freed, since threads look at it until the process has ended.
std::atomic<const LockFile*> own_lock = nullptr;

bool is_lost(const LockFile& lock) {
  struct stat found {};
  if (::stat(lock.path.c_str(), &found) != 0) return errno == ENOENT || errno == ENOTDIR;
  return found.st_dev != lock.status.st_dev || found.st_ino != lock.status.st_ino;
}

}  // namespace

void keep_to_folder(const std::filesystem::path& folder) {
  LockFile lock{std::filesystem::absolute(folder) / lock_name};
  if (::stat(lock.path.c_str(), &lock.status) != 0) fail_with_errno("read", lock.path.native());
  own_lock = new LockFile(std::move(lock));
  std::thread([] {
    while (true) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      exit_if_folder_is_lost();
    }
  }).detach();
}

void exit_if_folder_is_lost() {
  const LockFile* lock = own_lock;
  if (lock == nullptr || !is_lost(*lock)) return;
  spdlog::critical("the data folder {} has been removed, renamed or replaced, so this node ends",
                   lock->path.parent_path().native());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace adhex::os
