#include "etcd/table.hpp"

#include "base/codec.hpp"
#include "base/hash.hpp"
#include "base/planted.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

const std::string records_prefix = "record/";
const std::string roster_key = "roster";
const std::string confirmation_key = "confirmation";

constexpr Duration bulk_timeout = 30s;
constexpr std::size_t first_page = 16;
constexpr std::size_t largest_page = 4096;
constexpr std::size_t page_bytes = std::size_t{4} << 20;
constexpr std::size_t largest_batch = 1000;
constexpr int revision_bits = 36;

std::string generation_key(std::int64_t generation) {
  return fmt::format("generation/{}", generation);
}

/// etcd's database has no checksums of its own.
std::string seal(std::string_view key, std::string_view value) {
  return fmt::format("{:016x}", checksum(key).low ^ mix(checksum(value).low));
}

Json put(const std::string& key, std::string_view value) {
  const std::string sealed = seal(key, value).append(value);
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(sealed)}}}};
}

Json compare(const std::string& key, const char* relation, std::int64_t revision) {
  return {{"key", to_base64(key)},
          {"target", "MOD"},
          {"result", relation},
          {"mod_revision", std::to_string(revision)}};
}

/// The first key after all that start with `prefix`.
std::string end_of(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  ++prefix.back();
  return prefix;
}

/// etcd limits a page by its count of keys, and needs several times its bytes in memory. So pages
/// grow by what the last one held, and start small in each folder, whose records may be far larger.
class Pager {
 public:
  explicit Pager(const std::string& prefix) : from_(prefix), end_(end_of(prefix)), to_(end_) {}

  bool done() const { return from_ == end_; }
  Json request() const {
    return {{"key", to_base64(from_)},
            {"range_end", to_base64(to_)},
            {"limit", std::to_string(limit_)}};
  }
  /// After a full page.
  void go_past(const std::string& last_key, std::size_t bytes) {
    from_ = last_key + '\0';
    if (const std::size_t slash = last_key.rfind('/'); slash != std::string::npos) {
      to_ = std::min(end_, end_of(last_key.substr(0, slash + 1)));
    }
    const std::size_t most = std::min(8 * limit_, largest_page);
    limit_ = std::clamp<std::size_t>(limit_ * page_bytes / bytes, 1, most);
  }
  /// After the last page of a folder, or of all.
  void go_on() {
    from_ = std::exchange(to_, end_);
    limit_ = first_page;
  }

 private:
  std::string from_;
  std::string end_;
  std::string to_;
  std::size_t limit_ = first_page;
};

bool succeeded(const Json& reply) { return reply.value("succeeded", false); }

}  // namespace

std::vector<Record> Table::load(const std::string& prefix) {
  Range range = read(records_prefix + prefix, 0, call_timeout);
  confirm(range.header, call_timeout);
  return records_in(std::move(range));
}

std::vector<Record> Table::peek(const std::string& prefix) {
  return records_in(read(records_prefix + prefix, 0, call_timeout));
}

std::vector<Record> Table::records_in(Range range) const {
  for (Record& record : range.records) {
    record.key.erase(0, records_prefix.size());
    record.revision = widen(record.revision);
  }
  return std::move(range.records);
}

Committed Table::commit(const Transaction& transaction, Duration timeout) {
  Json conditions = Json::array();
  Json operations = Json::array();
  for (const auto& [key, revision] : transaction.conditions) {
    conditions.push_back(compare(records_prefix + key, "EQUAL", narrow(revision)));
  }
  for (const Record& record : transaction.puts) {
    operations.push_back(put(records_prefix + record.key, record.value.view()));
  }
  for (const std::string& key : transaction.erases) {
    operations.push_back({{"request_delete_range", {{"key", to_base64(records_prefix + key)}}}});
  }
  const Json reply = transact(std::move(conditions), std::move(operations), timeout);
  confirm(reply.at("header"), call_timeout);
  if (!succeeded(reply)) return {Committed::Status::conflict};
  return {Committed::Status::done, widen(number_at(reply.at("header"), "revision"))};
}

std::optional<VersionedRoster> Table::roster() {
  const Range range = read(roster_key, 0, call_timeout);
  if (!range.records.empty()) confirm(range.header, call_timeout);
  return roster_in(range);
}

VersionedRoster Table::set_seats(const std::vector<Seat>& seats, std::int64_t version) {
  const Json reply = transact(Json::array({compare(roster_key, "EQUAL", version)}),
                              Json::array({put(roster_key, encode(seats).view())}), call_timeout);
  if (!succeeded(reply)) fail("another keeper has changed the roster");
  confirm(reply.at("header"), call_timeout);
  const std::int64_t revision = number_at(reply.at("header"), "revision");
  return {{{generation_, revision}, seats}, revision};
}

void Table::seed(const Copy& copy, const std::vector<Seat>& seats) {
  Json batch = Json::array();
  std::size_t bytes = 0;
  const auto flush = [&] {
    gateway_.call("kv/txn", {{"success", std::exchange(batch, Json::array())}}, bulk_timeout);
    bytes = 0;
  };
  for (const auto& [key, value] : copy.records) {
    batch.push_back(put(records_prefix + key, value.view()));
    bytes += key.size() + value.size();
    if (batch.size() >= largest_batch || bytes >= page_bytes) flush();
  }
  batch.push_back(put(generation_key(generation_), ""));
  batch.push_back(put(roster_key, encode(seats).view()));
  flush();
}

std::optional<Copy> Table::dump() {
  const auto found = roster_in(read(roster_key, 0, bulk_timeout));
  if (!found) return std::nullopt;
  Copy copy{found->roster};
  for (Record& record : read(records_prefix, copy.roster.position.revision, bulk_timeout).records) {
    copy.records.emplace_back(record.key.substr(records_prefix.size()), std::move(record.value));
  }
  return copy;
}

/// Reads page after page as of `revision`, or if that is 0, as of the first page, which alone
/// needs the leader.
Table::Range Table::read(const std::string& prefix, std::int64_t revision, Duration timeout) {
  Range range;
  for (Pager pager(prefix); !pager.done();) {
    Json request = pager.request();
    request["revision"] = std::to_string(revision);
    request["serializable"] = revision != 0;
    Json page = revision == 0 ? gateway_.call_in_term("kv/range", request, timeout)
                              : gateway_.call("kv/range", request, bulk_timeout);
    if (range.header.is_null()) range.header = page.at("header");
    if (revision == 0) revision = number_at(range.header, "revision");
    std::size_t bytes = 1;
    for (const Json& pair : page["kvs"]) {
      bytes += range.records.emplace_back(open(pair)).value.size();
    }
    page.value("more", false) ? pager.go_past(range.records.back().key, bytes) : pager.go_on();
  }
  return range;
}

Record Table::open(const Json& pair) {
  std::string key = bytes_at(pair, "key");
  const Bytes sealed = Bytes::adopt(bytes_at(pair, "value"));
  const std::size_t skip = std::min<std::size_t>(16, sealed.size());
  const Bytes value = sealed.slice(skip, sealed.size() - skip);
  if (sealed.view().substr(0, skip) != seal(key, value.view())) {
    damaged_ = true;
    fail("a record in etcd's database is damaged");
  }
  return {std::move(key), value, number_at(pair, "mod_revision")};
}

std::optional<VersionedRoster> Table::roster_in(const Range& range) const {
  if (range.records.empty()) return std::nullopt;
  const Record& record = range.records.front();
  const Position position{generation_, number_at(range.header, "revision")};
  return VersionedRoster{{position, decode<std::vector<Seat>>(record.value)}, record.revision};
}

Json Table::transact(Json conditions, Json operations, Duration timeout) {
  conditions.push_back(compare(generation_key(generation_), "GREATER", 0));
  return gateway_.call_in_term(
      "kv/txn", {{"compare", std::move(conditions)}, {"success", std::move(operations)}}, timeout);
}

/// A new leader may take a write before it learns what its predecessor committed. Hence the terms.
void Table::confirm(Json header, Duration timeout) {
  if (planted("answer-unconfirmed")) return;
  while (true) {
    const Json reply = transact(Json::array(), Json::array({put(confirmation_key, "")}), timeout);
    if (!succeeded(reply)) fail("generation {} of the records is over", generation_);
    if (number_at(reply.at("header"), "raft_term") == number_at(header, "raft_term")) return;
    header = reply.at("header");
  }
}

std::int64_t Table::widen(std::int64_t revision) const {
  return (generation_ << revision_bits) + revision;
}

/// No key is at revision -1, so a condition from another generation fails.
std::int64_t Table::narrow(std::int64_t revision) const {
  if (revision == 0) return 0;
  return revision >> revision_bits == generation_ ? revision - widen(0) : -1;
}

}  // namespace adhex::etcd
