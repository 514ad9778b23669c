// How a record lies in etcd's key-value pairs, and how a range of them is read in pages.
//
// etcd's database has no checksums, so each value starts with one. A large value is cut into parts,
// under keys that follow its own, so that no page need be much larger than the others.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "etcd/kv.hpp"
#include "protocol/records.hpp"

namespace adhex::etcd {

/// The checksum that a value starts with.
std::uint64_t seal_of(std::string_view key, std::string_view value);

/// No key holds a zero byte.
void add_put(Txn& txn, const std::string& key, std::string_view value);
void add_erase(Txn& txn, const std::string& key);

/// Makes records of pairs that come in the order of their keys.
class Joiner {
 public:
  explicit Joiner(std::function<void(Record)> each) : each_(std::move(each)) {}

  /// Returns the bytes of its value.
  std::size_t add(Pair pair);
  /// Call it after the last pair.
  void flush();
  /// Whether a record was left out because it failed its checksum.
  bool found_damage() const { return found_damage_; }

 private:
  std::function<void(Record)> each_;
  std::optional<std::string> key_;
  std::string sealed_;
  std::int64_t revision_ = 0;
  bool found_damage_ = false;
};

/// etcd limits a page by its count of keys, and needs several times its bytes in memory. So pages
/// grow by what the last one held, and start small in each folder, whose records may be far larger.
class Pager {
 public:
  /// It skips the keys that go on from `prefix` with `but`, unless that is empty.
  explicit Pager(const std::string& prefix, const std::string& but = {});

  bool done() const { return from_ == end_; }
  RangeRequest request() const;
  /// The sizes of the large records, by key. Later pages end before they hold too much of those.
  void expect(std::map<std::string, std::size_t> large) { large_ = std::move(large); }
  /// After a full page.
  void go_past(const std::string& last_key, std::size_t bytes);
  /// After the last page of a folder, or of all.
  void go_on();
  /// After `failure`. Returns whether a smaller page will do better.
  bool shrink(const Failure& failure);

 private:
  void end_short_of_large();

  std::map<std::string, std::size_t> large_;
  std::string from_;
  std::string end_;
  std::string to_;
  std::size_t limit_;
  /// The `from_` and `end_` of the keys after those that it skips.
  std::optional<std::pair<std::string, std::string>> rest_;
};

}  // namespace adhex::etcd
