#include "formats/memo.hpp"

#include <mutex>
#include <utility>

namespace adhex::formats {
namespace {

constexpr std::uint64_t most_bytes = std::uint64_t{2} << 30;

}  // namespace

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

std::shared_ptr<Memo> LatestMemo::get() {
  std::shared_ptr<Memo> outdated;  // Freed after the lock: freeing an array may wait for Python.
  const std::scoped_lock lock(mutex_);
  if (memo_->files().find_change()) outdated = std::exchange(memo_, std::make_shared<Memo>());
  return memo_;
}

}  // namespace adhex::formats
