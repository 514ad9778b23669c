#include "formats/memo.hpp"

#include <sys/stat.h>

#include <algorithm>

namespace adhex::formats {
namespace {

constexpr std::uint64_t most_bytes = std::uint64_t{2} << 30;

std::int64_t nanoseconds(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

Memo::Signature Memo::signature_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_dev), static_cast<std::int64_t>(status.st_ino),
          status.st_size, nanoseconds(status.st_mtim), nanoseconds(status.st_ctim)};
}

void Memo::watch(const std::filesystem::path& file) {
  const std::scoped_lock lock(mutex_);
  files_.try_emplace(file, signature_of(file));
}

void Memo::refresh() {
  decltype(values_) outdated;  // Freed after the lock, since freeing an array may wait for Python.
  const std::scoped_lock lock(mutex_);
  const auto is_unchanged = [](const auto& file) {
    return signature_of(file.first) == file.second;
  };
  if (std::ranges::all_of(files_, is_unchanged)) return;
  files_.clear();
  outdated.swap(values_);
  bytes_ = 0;
}

std::shared_ptr<const std::any> Memo::find(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  const auto found = values_.find(key);
  return found == values_.end() ? nullptr : found->second;
}

bool Memo::has_room_for(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (bytes_ + bytes > most_bytes) return false;
  bytes_ += bytes;
  return true;
}

void Memo::keep(const std::string& key, std::any value) {
  auto kept = std::make_shared<const std::any>(std::move(value));
  const std::scoped_lock lock(mutex_);
  values_.try_emplace(key, std::move(kept));
}

}  // namespace adhex::formats
