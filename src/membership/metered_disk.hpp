// A Disk that times the writes which pass through it.
#pragma once

#include "protocol/host.hpp"

namespace adhex::control {

class MeteredDisk final : public Disk {
 public:
  explicit MeteredDisk(Host& host) : host_(host) {}

  void write(const std::string& name, std::vector<Bytes> parts,
             std::function<void(std::optional<std::string>)> done) override;
  void read(const std::string& name, std::function<void(Contents)> done) override {
    host_.disk().read(name, std::move(done));
  }
  void remove(const std::string& name) override { host_.disk().remove(name); }
  void list(const std::string& folder, std::function<void(Listing)> done) override {
    host_.disk().list(folder, std::move(done));
  }
  std::uint64_t free_bytes() const override { return host_.disk().free_bytes(); }

  /// Call it regularly. Time is counted in these calls, so a pause of the node is not the disk's.
  void tick(Duration period);
  /// Lately, while it was writing; 0 before the first write. Unfinished writes count as finished,
  /// so a disk that hangs looks slower and slower.
  double seconds_per_byte() const;
  /// For how long it has had something to write without a break.
  Duration backlog() const { return backlog_; }

 private:
  void account();

  Host& host_;
  double unwritten_ = 0;  ///< Bytes, each write's sync counted as some more.
  double written_ = 0;
  double busy_seconds_ = 0;
  Duration accounted_{};
  Duration period_ = Duration::max();
  Duration backlog_{};
  Lifetime lifetime_;
};

}  // namespace adhex::control
