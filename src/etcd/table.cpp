#include "etcd/table.hpp"

#include <thread>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "control/stored.hpp"
#include "etcd/pairs.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

const std::string records_prefix = "record/";
const std::string roster_key = "roster";
/// These three begin with `roster_key`, so one read gives all four. Each change of a job writes the
/// first, whose revision is thus that of the last save. Its receipt holds that revision.
const std::string change_key = "roster-change";
const std::string receipt_key = change_key + "-receipt";
const std::string marks_key = "roster-marks";
const std::string life_key = "life";
const std::string seals_prefix = "seal/";
const std::string digest_key = "digest";
/// The leader writes it several times a second, and its past values do no harm.
const std::string unlisted_key = records_prefix + control::keys::leader;
const std::string confirmation_key = "confirmation";
/// Its version counts the batches of the seed.
const std::string batches_key = "batches";

constexpr Duration bulk_timeout = 30s;
/// etcd gives a request about 6 s, and its heartbeats wait behind it on a slow link.
constexpr std::size_t batch_bytes = std::size_t{128} << 10;
constexpr Duration batch_limit = 60s;
constexpr std::size_t largest_batch = 2000;
/// In place of a revision: whatever this member has. After an election, etcd 3.4 can hold up all
/// linearizable reads for 6 s, while it takes writes. So the calls that others wait for make none.
constexpr std::int64_t as_held = -1;

std::string generation_key(std::int64_t generation) {
  return fmt::format("generation/{}", generation);
}

Json put(const std::string& key, std::string_view value) {
  Json operations = Json::array();
  add_put(operations, key, value);
  return operations;
}

/// What the list says of a record.
struct Listing {
  std::uint64_t seal = 0;
  std::size_t bytes = 0;
  ADHEX_FIELDS(seal, bytes)
};

std::uint64_t listed_seal(const Record& record) {
  return record.key == unlisted_key ? 0 : seal_of(record.key, record.value.view());
}

std::uint64_t sum_of(const std::vector<Record>& records) {
  std::uint64_t sum = 0;
  for (const Record& record : records) sum += listed_seal(record);
  return sum;
}

/// Returns the seal that it has listed.
std::uint64_t add_listed(Json& operations, const Record& record) {
  add_put(operations, record.key, record.value.view());
  const std::uint64_t seal = listed_seal(record);
  if (record.key != unlisted_key)
    add_put(operations, seals_prefix + record.key,
            encode(Listing{seal, record.value.size()}).view());
  return seal;
}

void add_roster(Json& operations, const Roster& roster) {
  add_listed(operations, {marks_key, encode(std::pair(roster.marks, roster.past))});
  add_listed(operations, {roster_key, encode(roster.seats)});
}

std::vector<std::string> listed_keys_of(const Transaction& transaction) {
  std::vector<std::string> keys;
  for (const Record& record : transaction.puts) keys.push_back(records_prefix + record.key);
  for (const std::string& key : transaction.erases) keys.push_back(records_prefix + key);
  std::erase(keys, unlisted_key);
  return keys;
}

/// Whether users will rely on it. That is all but what any new leader writes, as it places jobs.
bool changes_a_job(const std::vector<std::string>& listed_keys) {
  return std::ranges::any_of(listed_keys, [](std::string_view key) {
    return !control::keys::is_upkeep(key.substr(records_prefix.size()));
  });
}

/// Adds the seals that it puts to `sum`.
Json operations_of(const Transaction& transaction, std::uint64_t& sum) {
  Json operations = Json::array();
  for (const Record& record : transaction.puts) {
    sum += add_listed(operations, {records_prefix + record.key, record.value});
  }
  for (const std::string& key : transaction.erases) {
    add_erase(operations, records_prefix + key);
    add_erase(operations, fmt::format("{}{}{}", seals_prefix, records_prefix, key));
  }
  return operations;
}

Json look_up(const std::string& key) {
  return {{"request_range", {{"key", to_base64(key)}, {"serializable", true}}}};
}

Json compare(const std::string& key, const char* relation, std::int64_t revision) {
  return {{"key", to_base64(key)},
          {"target", "MOD"},
          {"result", relation},
          {"mod_revision", std::to_string(revision)}};
}

void note_last_change(Roster& roster, const std::vector<Record>& records) {
  for (const Record& record : records) {
    if (record.key == change_key) roster.note_change(record.revision);
    if (record.key == receipt_key) roster.note_receipt(decode<std::int64_t>(record.value));
  }
}

bool succeeded(const Json& reply) { return reply.value("succeeded", false); }

}  // namespace

std::vector<Record> Table::load(const std::string& prefix, const std::string& but) {
  catch_up();
  Range range = read(records_prefix + prefix, as_held, call_timeout, but);
  if (prefix != control::keys::leader) write_receipt();
  confirm(range.header, call_timeout);
  if (!list_checked_) check_list(range.revision);
  check_against_list(records_prefix + prefix, range, but);
  return records_in(std::move(range));
}

std::vector<Record> Table::peek(const std::string& prefix) {
  return records_in(read(records_prefix + prefix, as_held, call_timeout));
}

std::vector<Record> Table::records_in(Range range) const {
  for (Record& record : range.records) {
    record.key.erase(0, records_prefix.size());
    record.revision = widen(record.revision);
  }
  return std::move(range.records);
}

Committed Table::commit(const Transaction& transaction, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const std::vector<std::string> keys = listed_keys_of(transaction);
  Digest digest = keys.empty() ? Digest{} : digest_without(keys);
  while (true) {
    Json conditions = Json::array();
    for (const auto& [key, revision] : transaction.conditions) {
      conditions.push_back(compare(records_prefix + key, "EQUAL", narrow(revision)));
    }
    Json operations = operations_of(transaction, digest.sum);
    if (changes_a_job(keys)) add_listed(operations, {change_key, Bytes()});
    if (!keys.empty()) {
      conditions.push_back(compare(digest_key, "EQUAL", digest.version));
      add_put(operations, digest_key, encode(digest.sum).view());
    }
    const Json reply = transact(std::move(conditions), std::move(operations), timeout);
    if (changes_a_job(keys)) write_receipt();
    confirm(reply.at("header"), call_timeout);
    if (succeeded(reply))
      return {Committed::Status::done, widen(number_at(reply.at("header"), "revision"))};
    if (keys.empty()) return {Committed::Status::conflict};
    const std::int64_t tried = std::exchange(digest, digest_without(keys)).version;
    if (digest.version == tried) return {Committed::Status::conflict};
    if (std::chrono::steady_clock::now() > deadline) fail("other transactions keep coming first");
  }
}

Table::Digest Table::digest_without(const std::vector<std::string>& keys) {
  Json reads = Json::array({look_up(digest_key)});
  for (const std::string& key : keys) reads.push_back(look_up(seals_prefix + key));
  const Json reply = gateway_.call("kv/txn", {{"success", std::move(reads)}}, call_timeout);
  if (!list_checked_) check_list(number_at(reply.at("header"), "revision"));
  Digest digest;
  Joiner joiner([&](const Record& record) {
    if (record.key != digest_key) {
      digest.sum -= decode<Listing>(record.value).seal;
    } else {
      digest.sum += decode<std::uint64_t>(record.value);
      digest.version = record.revision;
    }
  });
  for (const Json& response : reply.at("responses")) {
    for (const Json& pair : response.at("response_range").value("kvs", Json::array()))
      joiner.add(pair);
  }
  joiner.flush();
  require_sound(!joiner.found_damage());
  return digest;
}

std::optional<std::uint64_t> Table::digest_at(std::int64_t revision) {
  const Range range = read(digest_key, revision, bulk_timeout);
  if (range.records.empty()) return std::nullopt;
  return decode<std::uint64_t>(range.records.front().value);
}

std::uint64_t Table::listed_sum(const std::string& prefix, std::int64_t revision,
                                const std::string& but) {
  std::uint64_t sum = 0;
  walk(
      seals_prefix + prefix, revision, bulk_timeout,
      [&](const Record& seal) { sum += decode<Listing>(seal.value).seal; }, but);
  return sum;
}

std::map<std::string, std::size_t> Table::large_records(const std::string& prefix,
                                                        std::int64_t revision,
                                                        const std::string& but) {
  constexpr std::size_t least_bytes = 4096;
  std::map<std::string, std::size_t> sizes;
  walk(
      seals_prefix + prefix, revision, bulk_timeout,
      [&](const Record& listed) {
        const std::size_t bytes = decode<Listing>(listed.value).bytes;
        if (bytes >= least_bytes) sizes[listed.key.substr(seals_prefix.size())] = bytes;
      },
      but);
  return sizes;
}

/// A member reads its database into an index only as it joins, so what it shows then, it shows for
/// as long as it runs.
void Table::check_list(std::int64_t revision) {
  require_sound(listed_sum(records_prefix, revision) == digest_at(revision));
  list_checked_ = true;
}

void Table::check_against_list(const std::string& prefix, const Range& range,
                               const std::string& but) {
  require_sound(sum_of(range.records) == listed_sum(prefix, range.revision, but));
}

void Table::require_sound(bool sound) {
  if (sound) return;
  damaged_ = true;
  fail("a record in etcd's database is damaged");
}

/// The confirmation brings the member up to date, so a roster that is still the same was current.
std::optional<VersionedRoster> Table::roster() {
  Range range = read(roster_key, as_held, call_timeout);
  while (!range.records.empty()) {
    confirm(range.header, call_timeout);
    Range again = read(roster_key, as_held, call_timeout);
    if (again.records.at(0).revision == range.records.front().revision) break;
    range = std::move(again);
  }
  return roster_in(range);
}

VersionedRoster Table::set_roster(Roster roster, std::int64_t version) {
  Json operations = Json::array();
  add_roster(operations, roster);
  const Json reply = transact(Json::array({compare(roster_key, "EQUAL", version)}),
                              std::move(operations), call_timeout);
  if (!succeeded(reply)) fail("another keeper has changed the roster");
  confirm(reply.at("header"), call_timeout);
  const std::int64_t revision = number_at(reply.at("header"), "revision");
  roster.position = {generation_, revision};
  note_last_change(roster, read(change_key, revision, call_timeout).records);
  return {std::move(roster), revision};
}

void Table::seed(const Copy& copy, const Roster& roster, const std::function<bool()>& is_given_up) {
  Json batch = Json::array();
  std::size_t bytes = 0;
  std::uint64_t digest = 0;
  int batches = 0;
  const auto flush = [&] {
    write_batch(std::exchange(batch, Json::array()), batches++, is_given_up);
    bytes = 0;
  };
  for (const auto& [key, value] : copy.records) {
    digest += add_listed(batch, {records_prefix + key, value});
    bytes += key.size() + value.size();
    if (batch.size() >= largest_batch || bytes >= batch_bytes) flush();
  }
  add_put(batch, digest_key, encode(digest).view());
  add_listed(batch, {life_key, encode(roster.cluster_life)});
  add_put(batch, generation_key(generation_), "");
  add_roster(batch, roster);
  flush();
}

/// A batch that has timed out may still be on its way. So it is sent again only once a small write
/// has overtaken it, and whichever copy comes second does nothing.
void Table::write_batch(Json operations, int number, const std::function<bool()>& is_given_up) {
  const Json is_next = {{"key", to_base64(batches_key)},
                        {"target", "VERSION"},
                        {"result", "EQUAL"},
                        {"version", std::to_string(number)}};
  add_put(operations, batches_key, "");
  const Json batch = {{"compare", Json::array({is_next})}, {"success", std::move(operations)}};
  const Json probe = {{"compare", Json::array({is_next})}, {"success", put(confirmation_key, "")}};
  const auto deadline = std::chrono::steady_clock::now() + batch_limit;
  for (bool is_due = true;;) {
    try {
      const Json reply = gateway_.call("kv/txn", is_due ? batch : probe, bulk_timeout);
      if (is_due || !succeeded(reply)) return;
      is_due = true;
    } catch (const Failure&) {
      if (is_given_up() || std::chrono::steady_clock::now() > deadline) throw;
      is_due = false;
      std::this_thread::sleep_for(100ms);
    }
  }
}

void Table::close() {
  Json operations = Json::array();
  add_erase(operations, generation_key(generation_));
  transact(Json::array(), std::move(operations), call_timeout);
}

void Table::scrub() {
  std::uint64_t sum = 0;
  const Json header = walk(records_prefix, 0, bulk_timeout,
                           [&](const Record& record) { sum += listed_seal(record); });
  require_sound(sum == digest_at(number_at(header, "revision")));
  check_list(number_at(header, "revision"));
}

/// What a release before the digest wrote has nothing to be checked against.
std::optional<Copy> Table::dump() {
  const Range seats = read(roster_key, 0, bulk_timeout);
  const Range lives = read(life_key, seats.revision, bulk_timeout);
  const std::optional<std::uint64_t> digest = digest_at(seats.revision);
  if (digest) {
    check_against_list(roster_key, seats);
    check_against_list(life_key, lives);
  }
  const auto found = roster_in(seats);
  if (!found) return std::nullopt;
  Copy copy{found->roster};
  for (const Record& life : lives.records)
    copy.roster.cluster_life = decode<ClusterLife>(life.value);
  Range all = read(records_prefix, seats.revision, bulk_timeout);
  require_sound(!digest || sum_of(all.records) == digest);
  for (Record& record : all.records) {
    copy.records.emplace_back(record.key.substr(records_prefix.size()), std::move(record.value));
  }
  return copy;
}

Table::Range Table::read(const std::string& prefix, std::int64_t revision, Duration timeout,
                         const std::string& but) {
  Range range;
  range.header = walk(
      prefix, revision, timeout, [&](Record record) { range.records.push_back(std::move(record)); },
      but);
  range.revision = revision > 0 ? revision : number_at(range.header, "revision");
  return range;
}

/// Reads page after page as of `revision`, or if that is 0, as of the first page, which alone
/// needs the leader. Returns that page's header.
Json Table::walk(const std::string& prefix, std::int64_t revision, Duration timeout,
                 const std::function<void(Record)>& each, const std::string& but) {
  Json header;
  Joiner joiner(each);
  for (Pager pager(prefix, but); !pager.done();) {
    Json request = pager.request();
    request["revision"] = std::to_string(std::max<std::int64_t>(revision, 0));
    request["serializable"] = revision != 0;
    Json page;
    try {
      page = revision <= 0 ? gateway_.call_in_term("kv/range", request, timeout)
                           : gateway_.call("kv/range", request, bulk_timeout);
    } catch (const Failure& failure) {
      if (pager.shrink(failure)) continue;
      throw;
    }
    if (revision <= 0) revision = number_at(page.at("header"), "revision");
    if (header.is_null()) {
      header = page.at("header");
      if (page.value("more", false) && prefix.starts_with(records_prefix))
        pager.expect(large_records(prefix, revision, but));
    }
    std::size_t bytes = 1;
    for (const Json& pair : page["kvs"]) bytes += joiner.add(pair);
    page.value("more", false) ? pager.go_past(bytes_at(page["kvs"].back(), "key"), bytes)
                              : pager.go_on();
  }
  joiner.flush();
  require_sound(!joiner.found_damage());
  return header;
}

std::optional<VersionedRoster> Table::roster_in(const Range& range) const {
  if (range.records.empty()) return std::nullopt;
  const Record& record = range.records.front();
  Roster roster{{generation_, number_at(range.header, "revision")},
                decode<std::vector<Seat>>(record.value)};
  if (const Record& last = range.records.back(); last.key == marks_key) {
    std::tie(roster.marks, roster.past) = decode<std::pair<Marks, Past>>(last.value);
    roster.unfold();
  }
  note_last_change(roster, range.records);
  return VersionedRoster{std::move(roster), record.revision};
}

Json Table::transact(Json conditions, Json operations, Duration timeout) {
  conditions.push_back(compare(generation_key(generation_), "GREATER", 0));
  return gateway_.call_in_term(
      "kv/txn", {{"compare", std::move(conditions)}, {"success", std::move(operations)}}, timeout);
}

/// A member answers a write once it has applied all before it. This one's condition never holds.
void Table::catch_up() {
  transact(Json::array({compare(confirmation_key, "EQUAL", -1)}), put(confirmation_key, ""),
           call_timeout);
}

/// For the last change that this member has applied, which most keepers therefore have. If another
/// change comes first, that gets the receipt, so a receipt never goes back.
void Table::write_receipt() {
  if (planted("answer-unconfirmed")) return;
  while (true) {
    const std::vector<Record> held = read(change_key, as_held, call_timeout).records;
    if (held.empty()) return;
    const std::int64_t change = held.front().revision;
    if (held.size() > 1 && decode<std::int64_t>(held.back().value) == change) return;
    Json operations = Json::array();
    add_listed(operations, {receipt_key, encode(change)});
    const Json reply = transact(Json::array({compare(change_key, "EQUAL", change)}),
                                std::move(operations), call_timeout);
    if (succeeded(reply)) return;
    confirm(reply.at("header"), call_timeout);  // It fails if the generation is over.
  }
}

/// A new leader may take a write before it learns what its predecessor committed. Hence the terms.
void Table::confirm(Json header, Duration timeout) {
  if (planted("answer-unconfirmed")) return;
  while (true) {
    const Json reply = transact(Json::array(), put(confirmation_key, ""), timeout);
    if (!succeeded(reply)) fail("generation {} of the records is over", generation_);
    if (number_at(reply.at("header"), "raft_term") == number_at(header, "raft_term")) return;
    header = reply.at("header");
  }
}

std::int64_t Table::widen(std::int64_t revision) const {
  return Position{generation_, revision}.as_number();
}

/// No key is at revision -1, so a condition from another generation fails.
std::int64_t Table::narrow(std::int64_t revision) const {
  if (revision == 0) return 0;
  return revision >> Position::revision_bits == generation_ ? revision - widen(0) : -1;
}

}  // namespace adhex::etcd
