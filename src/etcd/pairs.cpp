#include "etcd/pairs.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/hash.hpp"

namespace adhex::etcd {
namespace {

constexpr std::size_t first_page = 16;
constexpr std::size_t largest_page = 4096;
constexpr std::size_t page_bytes = std::size_t{2} << 20;
constexpr std::size_t part_bytes = std::size_t{3} << 20;
constexpr std::size_t seal_bytes = 16;

std::string seal(std::string_view key, std::string_view value) {
  return fmt::format("{:016x}", seal_of(key, value));
}

std::string key_of_part(const std::string& key, std::size_t part) {
  return part == 0 ? key : fmt::format("{}{}{:03}", key, '\0', part);
}

/// The first key after all that start with `prefix`.
std::string end_of(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  ++prefix.back();
  return prefix;
}

}  // namespace

std::uint64_t seal_of(std::string_view key, std::string_view value) {
  return checksum(key).low ^ mix(checksum(value).low);
}

void add_put(Txn& txn, const std::string& key, std::string_view value) {
  const std::string sealed = seal(key, value).append(value);
  for (std::size_t part = 0; part * part_bytes < sealed.size(); ++part) {
    txn.put(key_of_part(key, part), std::string_view(sealed).substr(part * part_bytes, part_bytes));
  }
}

void add_erase(Txn& txn, const std::string& key) { txn.erase(key, end_of(key + '\0')); }

/// A part of another revision than its record's is left over from an earlier, longer value.
std::size_t Joiner::add(Pair pair) {
  if (!key_ || !pair.key.starts_with(*key_ + '\0')) {
    flush();
    key_ = std::move(pair.key);
    revision_ = pair.revision;
  }
  if (pair.revision == revision_) sealed_ += pair.value;
  return pair.value.size();
}

void Joiner::flush() {
  if (!key_) return;
  std::string key = *std::exchange(key_, std::nullopt);
  const Bytes sealed = Bytes::adopt(std::exchange(sealed_, {}));
  const std::size_t skip = std::min(seal_bytes, sealed.size());
  const Bytes value = sealed.slice(skip, sealed.size() - skip);
  if (sealed.view().substr(0, skip) == seal(key, value.view())) {
    each_({std::move(key), value, revision_});
  } else {
    found_damage_ = true;
  }
}

Pager::Pager(const std::string& prefix, const std::string& but)
    : from_(prefix),
      end_(but.empty() ? end_of(prefix) : prefix + but),
      to_(end_),
      limit_(first_page) {
  if (!but.empty()) rest_.emplace(end_of(prefix + but), end_of(prefix));
}

RangeRequest Pager::request() const { return {from_, to_, static_cast<std::int64_t>(limit_)}; }

void Pager::go_past(const std::string& last_key, std::size_t bytes) {
  from_ = last_key + '\0';
  if (const std::size_t slash = last_key.rfind('/'); slash != std::string::npos) {
    to_ = std::min(end_, end_of(last_key.substr(0, slash + 1)));
  }
  const std::size_t most = std::min(8 * limit_, largest_page);
  limit_ = std::clamp<std::size_t>(limit_ * page_bytes / bytes, 1, most);
  end_short_of_large();
}

void Pager::go_on() {
  if (to_ == end_ && rest_) std::tie(to_, end_) = *std::exchange(rest_, std::nullopt);
  from_ = std::exchange(to_, end_);
  limit_ = first_page;
  end_short_of_large();
}

void Pager::end_short_of_large() {
  std::size_t bytes = 0;
  auto next = large_.lower_bound(from_);
  for (; next != large_.end() && bytes < page_bytes; ++next) bytes += next->second;
  if (next != large_.end()) to_ = std::min(to_, next->first);
}

bool Pager::shrink(const Failure& failure) {
  const bool timed_out = std::string_view(failure.what()).find("Timeout") != std::string::npos;
  if (!timed_out || limit_ <= first_page) return false;
  limit_ = (limit_ + 3) / 4;
  return true;
}

}  // namespace adhex::etcd
