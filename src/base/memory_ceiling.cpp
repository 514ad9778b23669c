#include "base/memory_ceiling.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <fstream>

#include "base/pages.hpp"

namespace adhex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t no_limit = std::uint64_t{1} << 46;
constexpr auto between_looks = std::chrono::milliseconds(10);

std::atomic<std::uint64_t> of_process = 0;
std::atomic<std::uint64_t> of_jobs = 0;
std::atomic<std::uint64_t> after_last_release = 0;
std::atomic<Clock::time_point> next_look;

std::uint64_t resident_bytes() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * getpagesize();
}

}  // namespace

void set_memory_of_process(std::uint64_t bytes) { of_process = bytes; }

MemoryCeiling::MemoryCeiling(std::optional<std::uint64_t> bytes)
    : bytes_(std::min(bytes.value_or(no_limit), no_limit)) {
  of_jobs += bytes_;
  after_last_release = 0;
}

MemoryCeiling::~MemoryCeiling() { of_jobs -= bytes_; }

/// The last tenth is for what threads take between two looks.
void stay_under_ceiling(std::size_t coming) {
  const std::uint64_t ceiling = std::min(of_process.load(), of_jobs.load());
  if (ceiling == 0) return;
  const Clock::time_point now = Clock::now();
  if (coming == 0 && now < next_look.load()) return;
  next_look = now + between_looks;
  const std::uint64_t resident = resident_bytes() + coming;
  const bool has_grown = resident > after_last_release + ceiling / 100;
  if (resident < ceiling - ceiling / 10 || !has_grown) return;
  release_spare_memory();
  after_last_release = resident_bytes();
}

}  // namespace adhex
