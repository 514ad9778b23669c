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

void add_put(Json& operations, const std::string& key, std::string_view value) {
  const std::string sealed = seal(key, value).append(value);
  for (std::size_t part = 0; part * part_bytes < sealed.size(); ++part) {
    const std::string_view bytes = std::string_view(sealed).substr(part * part_bytes, part_bytes);
    const Json pair = {{"key", to_base64(key_of_part(key, part))}, {"value", to_base64(bytes)}};
    operations.push_back({{"request_put", pair}});
  }
}

void add_erase(Json& operations, const std::string& key) {
  const Json range = {{"key", to_base64(key)}, {"range_end", to_base64(end_of(key + '\0'))}};
  operations.push_back({{"request_delete_range", range}});
}

/// A part of another revision than its record's is left over from an earlier, longer value.
std::size_t Joiner::add(const Json& pair) {
  std::string key = bytes_at(pair, "key");
  const std::string value = bytes_at(pair, "value");
  const std::int64_t revision = number_at(pair, "mod_revision");
  if (!key_ || !key.starts_with(*key_ + '\0')) {
    flush();
    key_ = std::move(key);
    revision_ = revision;
  }
  if (revision == revision_) sealed_ += value;
  return value.size();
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

Json Pager::request() const {
  return {
      {"key", to_base64(from_)}, {"range_end", to_base64(to_)}, {"limit", std::to_string(limit_)}};
}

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
  const std::string_view message = failure.what();
  const bool too_large = message.find("larger than max") != std::string::npos ||
                         (limit_ > first_page && message.find("Timeout") != std::string::npos);
  if (!too_large || limit_ == 1) return false;
  limit_ = (limit_ + 3) / 4;
  return true;
}

}  // namespace adhex::etcd
