#include "membership/self_check.hpp"

namespace adhex::membership {
namespace {

/// A save may fill a small disk until the one before it is freed.
constexpr int times_until_full = 4;

constexpr auto test_file = MeteredDisk::test_file;

}  // namespace

std::optional<Defect> SelfCheck::run() {
  if (!settings_.computes) return std::nullopt;
  if (!std::exchange(has_run_, true)) disk_.remove(test_file());  // A crash may have left it.
  const std::optional<Defect> disk = check_disk();
  disk_.set_fails(disk && disk->disk_fails);
  if (!settings_.has_memory())
    return Defect{Defect::Kind::memory, "gets no more memory", disk_.fails()};
  if (disk) return disk;
  if (!records_.health().lagging) return std::nullopt;
  return Defect{Defect::Kind::records, "has an etcd that can't follow the other keepers"};
}

std::optional<Defect> SelfCheck::check_disk() {
  const auto failing = [](const std::string& how) {
    return Defect{Defect::Kind::disk, "has a disk that " + how, true};
  };
  times_full_ =
      joiner_.offer().capacity.free_disk == 0 ? std::min(times_full_ + 1, times_until_full) : 0;
  if (disk_.needs_test()) test_disk();
  if (disk_.hangs()) return failing("hangs");
  const std::optional<std::string>& error = disk_.error();
  if (error ? !disk_.is_writing() : cannot_read_ || disk_.last_read_failed()) test_disk();
  if (error && !error->ends_with(Disk::is_full)) return failing("fails: " + *error);
  if (cannot_read_) return failing("fails: it can't read what it has just written");
  if (disk_.last_listing_failed()) return failing("fails: its pieces can't be listed");
  if (error && disk_.last_read_failed()) return failing("is full, and fails to read");
  if (!error && times_full_ < times_until_full) return std::nullopt;
  return Defect{Defect::Kind::disk, "has a full disk"};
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
                if (error) return end();
                disk_.evict(test_file());
                disk_.read(test_file(), judge);
              }));
}

}  // namespace adhex::membership
