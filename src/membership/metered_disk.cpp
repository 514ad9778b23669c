#include "membership/metered_disk.hpp"

#include <algorithm>
#include <utility>

#include "store/copy.hpp"

namespace adhex::membership {
namespace {

/// A sync takes about as long as writing this much.
constexpr double bytes_per_write = 1 << 20;
/// The rate is that of about so many seconds of writing.
constexpr double memory_seconds = 4;
// The seconds for which nothing may end, beyond those that the bytes take on the slowest disks.
constexpr double seconds_until_late = 1.5;
constexpr double seconds_until_hung = 10;
constexpr double least_bytes_per_second = 25e6;

bool exceeds(Duration stalled, double limit, double bytes) {
  return seconds(stalled) > limit + bytes / least_bytes_per_second;
}

}  // namespace

/// It is named as the input of hash 0, which never exists.
std::string MeteredDisk::test_file() { return store::FileName().text(); }

void MeteredDisk::write_checked(const std::string& name, std::vector<Bytes> parts,
                                IsIntact is_intact, Written done) {
  if (writes_hang() && name != test_file()) return host_.after({}, [done] { done("writes hang"); });
  if (writes_.is_stuck(name)) return host_.after({}, [done] { done(file_hangs); });
  if (reads_.is_stuck(name)) {
    // Each further test might hold another thread for good.
    if (name == test_file()) return host_.after({}, [done] { done(file_hangs); });
    host_.disk().abandon_reads(name);
    done = [this, name, done](const std::optional<std::string>& error) {
      if (!error) reads_.note_replaced(name);
      done(error);
    };
  }
  double bytes = bytes_per_write;
  for (const Bytes& part : parts) bytes += static_cast<double>(part.size());
  host_.disk().write_checked(
      name, std::move(parts), std::move(is_intact),
      lifetime_.bind(writes_.watch(name, time_write(bytes, std::move(done)))));
}

void MeteredDisk::sync(const std::string& folder, Written done) {
  const bool first = busy_seconds_ == 0;
  ++syncs_;
  host_.disk().sync(folder, time_write(bytes_per_write, [this, first, done](auto error) {
                      --syncs_;
                      if (first && !is_writing())
                        busy_seconds_ = written_ = 0;  // It says nothing of the speed.
                      done(std::move(error));
                    }));
}

Disk::Written MeteredDisk::time_write(double bytes, Written done) {
  account();
  unwritten_ += bytes;
  largest_file_ = std::max(largest_file_, bytes);
  return lifetime_.bind([this, bytes, done = std::move(done)](auto error) {
    account();
    unwritten_ -= bytes;
    written_ += bytes;
    if (unwritten_ == 0) backlog_ = {};
    writes_stalled_ = {};
    if (error != file_hangs && error != parts_changed) error_ = error;
    done(std::move(error));
  });
}

void MeteredDisk::list(const std::string& folder, std::function<void(Listing)> done) {
  account();
  listing_stalled_.emplace();
  host_.disk().list(folder, lifetime_.bind([this, done = std::move(done)](Listing files) {
    listing_stalled_.reset();
    last_listing_failed_ = !files;
    done(std::move(files));
  }));
}

void MeteredDisk::read(const std::string& name, std::function<void(Contents)> done) {
  if (refuses_to_read(name)) return host_.after({}, [done] { done({}); });
  account();
  ++reads_begun_;
  if (name != test_file()) readers_[reads_begun_] = std::exchange(done, {});
  const auto ended = [this, number = reads_begun_, tester = std::move(done)](Contents contents) {
    account();
    ++reads_ended_;
    reads_stalled_ = {};
    last_read_failed_ = !contents.bytes && !contents.missing;
    if (contents.bytes) largest_file_ = std::max<double>(largest_file_, contents.bytes->size());
    if (tester) return tester(std::move(contents));
    if (const auto reader = readers_.extract(number)) reader.mapped()(std::move(contents));
  };
  host_.disk().read(name, lifetime_.bind(reads_.watch(name, ended)));
}

bool MeteredDisk::refuses_to_read(const std::string& name) const {
  return is_stuck(name) || (reads_hang() && name != test_file());
}

/// A folder that is never synced is no single file's trouble.
bool MeteredDisk::needs_test() const {
  return syncs_ == 0 &&
         (reads_are_late() || exceeds(writes_stalled_, seconds_until_late, largest_file_));
}

bool MeteredDisk::writes_hang() const {
  return exceeds(writes_stalled_, seconds_until_hung, std::min(unwritten_, 8 * largest_file_));
}

bool MeteredDisk::reads_hang() const {
  return exceeds(reads_stalled_, seconds_until_hung, 8 * largest_file_);
}

/// One that only takes long is no better while it lasts: the node can neither give nor take a
/// piece.
bool MeteredDisk::listing_hangs() const {
  return listing_stalled_ && exceeds(*listing_stalled_, seconds_until_hung, 0);
}

bool MeteredDisk::reads_are_late() const {
  return exceeds(reads_stalled_, seconds_until_late, largest_file_);
}

void MeteredDisk::tick(Duration period) {
  period_ = period;
  account();
  const auto limit = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      seconds_until_hung + 8 * largest_file_ / least_bytes_per_second));
  reads_.pass(period, limit, {});
  writes_.pass(period, limit, file_hangs);
  if (!reads_hang()) return;
  for (const auto& [number, reader] : std::exchange(readers_, {})) reader({});
}

void MeteredDisk::account() {
  const Duration passed = std::min(host_.now() - std::exchange(accounted_, host_.now()), period_);
  if (reads_ended_ < reads_begun_) reads_stalled_ += passed;
  if (listing_stalled_) *listing_stalled_ += passed;
  if (unwritten_ == 0) return;
  writes_stalled_ += passed;
  const double kept = memory_seconds / (memory_seconds + seconds(passed));
  backlog_ += passed;
  busy_seconds_ = (busy_seconds_ + seconds(passed)) * kept;
  written_ *= kept;
}

double MeteredDisk::seconds_per_byte() const {
  return busy_seconds_ == 0 ? 0 : busy_seconds_ / (written_ + unwritten_);
}

}  // namespace adhex::membership
