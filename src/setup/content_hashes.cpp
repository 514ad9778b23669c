#include "setup/content_hashes.hpp"

#include <map>
#include <mutex>

#include "base/fork.hpp"
#include "protocol/piece.hpp"

namespace adhex::setup {

Hash recalled_content_hash(const Bytes& bytes) {
  constexpr std::size_t least_bytes = std::size_t{64} << 10;
  constexpr std::size_t most_remembered = std::size_t{1} << 16;
  struct Remembered {
    ForkSafeMutex mutex;
    std::map<Hash, Hash> by_checksum;
  };
  static Remembered& all = *new Remembered;  // Threads may still cut while the process ends.
  if (bytes.size() < least_bytes) return content_hash(bytes);
  const Hash sum = checksum(bytes.view());
  std::unique_lock lock(all.mutex);
  if (const auto found = all.by_checksum.find(sum); found != all.by_checksum.end())
    return found->second;
  lock.unlock();
  const Hash content = content_hash(bytes);
  lock.lock();
  if (all.by_checksum.size() >= most_remembered) all.by_checksum.clear();
  return all.by_checksum[sum] = content;
}

}  // namespace adhex::setup
