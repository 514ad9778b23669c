#include "queues/fresh_bytes.hpp"

#include <algorithm>

#include "placement/disk_room.hpp"
#include "protocol/lasting_bytes.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::queues {
namespace {

using namespace std::chrono_literals;

/// An upload is given this long, and the time that its bytes take on a slow link.
constexpr Duration least_upload_time = 30s;
constexpr std::uint64_t slow_upload_bytes_per_second = 5'000'000;

Hash checksum_of_inputs(const Job& job) {
  std::string all = job.owner;
  for (const auto& [name, contents] : job.inputs)
    all.append(reinterpret_cast<const char*>(contents.data()), contents.size() * sizeof(Hash));
  count_work(std::chrono::nanoseconds(all.size() / 4));
  return checksum(all);
}

}  // namespace

void FreshBytes::add(std::uint64_t bytes) {
  forget_old();
  sum_ += bytes;
  if (bytes > 0) added_.emplace_back(host_.now(), bytes);
}

void FreshBytes::begin_upload(const Job& job, std::uint64_t bytes) {
  const Duration time =
      least_upload_time + std::chrono::seconds(bytes / slow_upload_bytes_per_second);
  uploads_[checksum_of_inputs(job)] = {host_.now() + time, bytes, lasting_bytes(job).outputs};
}

std::uint64_t FreshBytes::end_upload(const Job& job) {
  forget_old();
  if (uploads_.empty()) return 0;
  const auto upload = uploads_.extract(checksum_of_inputs(job));
  return upload ? upload.mapped().bytes : 0;
}

std::uint64_t FreshBytes::sum() {
  forget_old();
  std::uint64_t sum = sum_;
  for (const auto& [inputs, upload] : uploads_) sum += upload.bytes;
  return sum;
}

std::optional<std::uint64_t> FreshBytes::largest_result_to_come() {
  forget_old();
  std::optional<std::uint64_t> largest;
  for (const auto& [inputs, upload] : uploads_)
    largest = std::max(largest.value_or(0), upload.result);
  return largest;
}

void FreshBytes::forget_old() {
  const Duration now = host_.now();
  for (; !added_.empty() && now - added_.front().first > placement::lag_of_offers;
       added_.pop_front())
    sum_ -= added_.front().second;
  count_work(uploads_.size() * 40ns);
  std::erase_if(uploads_, [&](const auto& upload) { return upload.second.until < now; });
}

}  // namespace adhex::queues
