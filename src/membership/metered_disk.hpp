// A Disk that times what passes through it, and notices when the disk hangs or fails.
#pragma once

#include <map>

#include "membership/stragglers.hpp"

namespace adhex::membership {

class MeteredDisk final : public Disk {
 public:
  explicit MeteredDisk(Host& host) : host_(host) {}

  /// The one file that is tried even while the disk hangs, since it can show that it does not.
  static std::string test_file();

  /// While writes hang, or this file's does, it fails at once. It replaces a file whose read hangs.
  void write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                     Written done) override;
  /// It fails once reads hang, or this file does.
  void read(const std::string& name, std::function<void(Contents)> done) override;
  void evict(const std::string& name) override {
    if (!refuses_to_read(name)) host_.disk().evict(name);
  }
  void remove(const std::string& name) override { host_.disk().remove(name); }
  void sync(const std::string& folder, Written done) override;
  void list(const std::string& folder, std::function<void(Listing)> done) override;
  bool fails() const override { return fails_; }
  std::string stuck_file() const override {
    return reads_.first_stuck().value_or(writes_.first_stuck().value_or(""));
  }
  /// The self-check's verdict.
  void set_fails(bool fails) { fails_ = fails; }
  std::uint64_t free_bytes() const override { return host_.disk().free_bytes(); }
  std::uint64_t size() const override { return host_.disk().size(); }

  /// Call it regularly. Time is counted in these calls, so a pause of the node is not the disk's.
  void tick(Duration period);
  /// Lately, while it was writing; 0 before the first write. Unfinished writes count as finished,
  /// so a disk that hangs looks slower and slower.
  double seconds_per_byte() const;
  /// For how long it has had something to write without a break.
  Duration backlog() const { return backlog_; }
  bool is_writing() const { return unwritten_ > 0; }
  bool reads_are_late() const;
  /// Whether only work on another file can tell if one file hangs, or the whole disk.
  bool needs_test() const;
  bool hangs() const { return writes_hang() || reads_hang() || listing_hangs(); }
  /// That of the last write that ended, if it failed.
  const std::optional<std::string>& error() const { return error_; }
  bool last_read_failed() const { return last_read_failed_; }
  bool last_listing_failed() const { return last_listing_failed_; }

 private:
  Written time_write(double bytes, Written done);
  void account();
  bool is_stuck(const std::string& name) const {
    return reads_.is_stuck(name) || writes_.is_stuck(name);
  }
  bool refuses_to_read(const std::string& name) const;
  bool writes_hang() const;
  bool reads_hang() const;
  bool listing_hangs() const;

  Host& host_;
  double unwritten_ = 0;  ///< Bytes, each write's sync counted as some more.
  double written_ = 0;
  double busy_seconds_ = 0;
  double largest_file_ = 0;
  Duration accounted_{};
  Duration period_ = Duration::max();
  Duration backlog_{};
  std::optional<std::string> error_;
  bool last_read_failed_ = false;
  bool last_listing_failed_ = false;
  bool fails_ = false;
  // For how long some have been under way, and none has ended.
  Duration writes_stalled_{};
  Duration reads_stalled_{};
  std::optional<Duration> listing_stalled_;
  int syncs_ = 0;  ///< Under way.
  std::uint64_t reads_begun_ = 0;
  std::uint64_t reads_ended_ = 0;
  std::map<std::uint64_t, std::function<void(Contents)>> readers_;  ///< That a hang fails.
  Stragglers<Contents> reads_;
  Stragglers<std::optional<std::string>> writes_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
