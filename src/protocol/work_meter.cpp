#include "protocol/work_meter.hpp"

namespace adhex {
namespace {

thread_local std::chrono::nanoseconds counted_work{};

}  // namespace

void count_work(std::chrono::nanoseconds work) { counted_work += work; }

void count_coding(const Bytes& encoded) {
  count_work(std::chrono::nanoseconds(2000 + 10 * encoded.size()));
}

Slice::Slice() : began_(counted_work) {}

Duration Slice::work() const { return std::chrono::duration_cast<Duration>(counted_work - began_); }

}  // namespace adhex
