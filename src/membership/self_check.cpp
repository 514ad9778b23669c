#include "membership/self_check.hpp"

#include "store/copy.hpp"

namespace adhex::membership {
namespace {

/// A save may fill a small disk until the one before it is freed.
constexpr int times_until_full = 4;

/// It is named as the input of hash 0, which never exists.
std::string test_file() { return store::FileName().text(); }

}  // namespace

std::optional<Defect> SelfCheck::run() {
  if (!settings_.computes) return std::nullopt;
  if (!std::exchange(has_run_, true)) disk_.remove(test_file());  // A crash may have left it.
  const std::optional<std::string> disk = check_disk();
  if (!settings_.has_memory()) return Defect{Defect::Kind::memory, "gets no more memory"};
  if (disk) return Defect{Defect::Kind::disk, *disk};
  if (!records_.health().lagging) return std::nullopt;
  return Defect{Defect::Kind::records, "has an etcd that can't follow the other keepers"};
}

std::optional<std::string> SelfCheck::check_disk() {
  times_full_ =
      joiner_.offer().capacity.free_disk == 0 ? std::min(times_full_ + 1, times_until_full) : 0;
  if (disk_.hangs()) return "has a disk that hangs";
  if (disk_.error() ? !disk_.is_writing() : cannot_read_ || disk_.last_read_failed()) test_disk();
  if (disk_.error()) return "has a disk that fails: " + *disk_.error();
  if (cannot_read_) return "has a disk that fails: it can't read what it has just written";
  if (times_full_ == times_until_full) return "has a full disk";
  return std::nullopt;
}

void SelfCheck::test_disk() {
  if (std::exchange(testing_, true)) return;
  const Callback end = [this] {
    disk_.remove(test_file());
    testing_ = false;
  };
  const auto judge = lifetime_.bind([this, end](const Disk::Contents& read) {
    cannot_read_ = !read.bytes && !read.missing;
    end();
  });
  disk_.write(test_file(), {control::padding()},
              lifetime_.bind([this, end, judge](const auto& error) {
                error ? end() : disk_.read(test_file(), judge);
              }));
}

}  // namespace adhex::membership
