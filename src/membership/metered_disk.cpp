#include "membership/metered_disk.hpp"

#include <algorithm>
#include <utility>

namespace adhex::control {
namespace {

/// A sync takes about as long as writing this much.
constexpr double bytes_per_write = 1 << 20;
/// The rate is that of about so many seconds of writing.
constexpr double memory_seconds = 4;

}  // namespace

void MeteredDisk::write(const std::string& name, std::vector<Bytes> parts,
                        std::function<void(std::optional<std::string>)> done) {
  double bytes = bytes_per_write;
  for (const Bytes& part : parts) bytes += static_cast<double>(part.size());
  account();
  unwritten_ += bytes;
  host_.disk().write(name, std::move(parts),
                     lifetime_.bind([this, bytes, done = std::move(done)](auto error) {
                       account();
                       unwritten_ -= bytes;
                       written_ += bytes;
                       if (unwritten_ == 0) backlog_ = {};
                       done(std::move(error));
                     }));
}

void MeteredDisk::tick(Duration period) {
  period_ = period;
  account();
}

void MeteredDisk::account() {
  const Duration passed = std::min(host_.now() - std::exchange(accounted_, host_.now()), period_);
  if (unwritten_ == 0) return;
  const double kept = memory_seconds / (memory_seconds + seconds(passed));
  backlog_ += passed;
  busy_seconds_ = (busy_seconds_ + seconds(passed)) * kept;
  written_ *= kept;
}

double MeteredDisk::seconds_per_byte() const {
  return busy_seconds_ == 0 ? 0 : busy_seconds_ / (written_ + unwritten_);
}

}  // namespace adhex::control
