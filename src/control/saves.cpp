#include "control/saves.hpp"

#include <zstd.h>

#include <memory>
#include <utility>

#include "protocol/limits.hpp"

namespace adhex::control {
namespace {

constexpr std::size_t smallest_worth_it = 4096;
/// One transaction erases them all, beside the 500 other keys that the recorder may add.
constexpr std::size_t most_differences = 450;

std::string key_of(std::size_t number, JobId id) {
  return keys::of(fmt::format("{}{:03}/", keys::save, number), id);
}

std::size_t checked(std::size_t result) {
  if (ZSTD_isError(result) != 0) fail("the difference of two saves: {}", ZSTD_getErrorName(result));
  return result;
}

Bytes difference(const Bytes& from, const Bytes& to) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> coder(ZSTD_createCCtx(),
                                                                   ZSTD_freeCCtx);
  checked(ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_checksumFlag, 1));
  checked(ZSTD_CCtx_refPrefix(coder.get(), from.data(), from.size()));
  std::string coded(ZSTD_compressBound(to.size()), '\0');
  coded.resize(
      checked(ZSTD_compress2(coder.get(), coded.data(), coded.size(), to.data(), to.size())));
  return Bytes::copy(coded);
}

Bytes patched(const Bytes& from, const Bytes& difference) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> coder(ZSTD_createDCtx(),
                                                                   ZSTD_freeDCtx);
  checked(ZSTD_DCtx_refPrefix(coder.get(), from.data(), from.size()));
  const std::uint64_t size = ZSTD_getFrameContentSize(difference.data(), difference.size());
  std::string whole(std::min<std::uint64_t>(size, limits::kept_bytes), '\0');
  checked(ZSTD_decompressDCtx(coder.get(), whole.data(), whole.size(), difference.data(),
                              difference.size()));
  return Bytes::adopt(std::move(whole));
}

}  // namespace

Progress RecordedSaves::load_whole(const Record& record) {
  last_ = record.value;
  differences_ = bytes_of_differences_ = 0;
  return from_record<Progress>(record);
}

Progress RecordedSaves::load_difference(const Record& record) {
  last_ = patched(last_, from_record<Bytes>(record));
  ++differences_;
  bytes_of_differences_ += record.value.size();
  return from_record<Progress>({record.key, last_});
}

void RecordedSaves::record(const Record& whole, Change& change) {
  ADHEX_CHECK(whole.key.starts_with(keys::progress));
  const JobId id = keys::id_in(whole.key);
  const Bytes before = std::exchange(last_, whole.value);
  if (before.size() >= smallest_worth_it && differences_ < most_differences) {
    Record next = to_record(key_of(differences_, id), difference(before, last_));
    if (bytes_of_differences_ + next.value.size() < last_.size()) {
      ++differences_;
      bytes_of_differences_ += next.value.size();
      change.puts.push_back(std::move(next));
      return;
    }
  }
  erase_differences(id, change);
  change.puts.push_back(whole);
}

void RecordedSaves::erase(JobId id, Change& change) {
  erase_differences(id, change);
  change.erases.push_back(keys::of(keys::progress, id));
}

void RecordedSaves::erase_differences(JobId id, Change& change) {
  while (differences_ > 0) change.erases.push_back(key_of(--differences_, id));
  bytes_of_differences_ = 0;
}

}  // namespace adhex::control
