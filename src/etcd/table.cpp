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

Txn confirmation() {
  Txn txn;
  add_put(txn, confirmation_key, "");
  return txn;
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
std::uint64_t add_listed(Txn& txn, const Record& record) {
  add_put(txn, record.key, record.value.view());
  const std::uint64_t seal = listed_seal(record);
  if (record.key != unlisted_key)
    add_put(txn, seals_prefix + record.key, encode(Listing{seal, record.value.size()}).view());
  return seal;
}

void add_roster(Txn& txn, const Roster& roster) {
  add_listed(txn, {marks_key, encode(std::pair(roster.marks, roster.past))});
  add_listed(txn, {roster_key, encode(roster.seats)});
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
Txn operations_of(const Transaction& transaction, std::uint64_t& sum) {
  Txn txn;
  for (const Record& record : transaction.puts) {
    sum += add_listed(txn, {records_prefix + record.key, record.value});
  }
  for (const std::string& key : transaction.erases) {
    add_erase(txn, records_prefix + key);
    add_erase(txn, fmt::format("{}{}{}", seals_prefix, records_prefix, key));
  }
  return txn;
}

void note_last_change(Roster& roster, const std::vector<Record>& records) {
  for (const Record& record : records) {
    if (record.key == change_key) roster.note_change(record.revision);
    if (record.key == receipt_key) roster.note_receipt(decode<std::int64_t>(record.value));
  }
}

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
    Txn txn = operations_of(transaction, digest.sum);
    for (const auto& [key, revision] : transaction.conditions)
      txn.if_at_revision(records_prefix + key, narrow(revision));
    if (changes_a_job(keys)) add_listed(txn, {change_key, Bytes()});
    if (!keys.empty()) {
      txn.if_at_revision(digest_key, digest.version);
      add_put(txn, digest_key, encode(digest.sum).view());
    }
    const Txn::Reply reply = transact(std::move(txn), timeout);
    if (changes_a_job(keys)) write_receipt();
    confirm(reply.header, call_timeout);
    if (reply.succeeded) return {Committed::Status::done, widen(reply.header.revision)};
    if (keys.empty()) return {Committed::Status::conflict};
    const std::int64_t tried = std::exchange(digest, digest_without(keys)).version;
    if (digest.version == tried) return {Committed::Status::conflict};
    if (std::chrono::steady_clock::now() > deadline) fail("other transactions keep coming first");
  }
}

Table::Digest Table::digest_without(const std::vector<std::string>& keys) {
  Txn reads;
  reads.look_up(digest_key);
  for (const std::string& key : keys) reads.look_up(seals_prefix + key);
  const Txn::Reply reply = gateway_.call(reads, call_timeout);
  if (!list_checked_) check_list(reply.header.revision);
  Digest digest;
  Joiner joiner([&](const Record& record) {
    if (record.key != digest_key) {
      digest.sum -= decode<Listing>(record.value).seal;
    } else {
      digest.sum += decode<std::uint64_t>(record.value);
      digest.version = record.revision;
    }
  });
  for (const Pair& pair : reply.found) joiner.add(pair);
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
  Txn txn;
  add_roster(txn, roster);
  const Txn::Reply reply = transact(txn.if_at_revision(roster_key, version), call_timeout);
  if (!reply.succeeded) fail("another keeper has changed the roster");
  confirm(reply.header, call_timeout);
  const std::int64_t revision = reply.header.revision;
  roster.position = {generation_, revision};
  note_last_change(roster, read(change_key, revision, call_timeout).records);
  return {std::move(roster), revision};
}

void Table::seed(const Copy& copy, const Roster& roster, const std::function<bool()>& is_given_up) {
  Txn batch;
  std::size_t bytes = 0;
  std::uint64_t digest = 0;
  int batches = 0;
  const auto flush = [&] {
    write_batch(std::exchange(batch, {}), batches++, is_given_up);
    bytes = 0;
  };
  for (const auto& [key, value] : copy.records) {
    digest += add_listed(batch, {records_prefix + key, value});
    bytes += key.size() + value.size();
    if (batch.operations() >= largest_batch || bytes >= batch_bytes) flush();
  }
  add_put(batch, digest_key, encode(digest).view());
  add_listed(batch, {life_key, encode(roster.cluster_life)});
  add_put(batch, generation_key(generation_), "");
  add_roster(batch, roster);
  flush();
}

/// A batch that has timed out may still be on its way. So it is sent again only once a small write
/// has overtaken it, and whichever copy comes second does nothing.
void Table::write_batch(Txn batch, int number, const std::function<bool()>& is_given_up) {
  add_put(batch, batches_key, "");
  Txn probe = confirmation();
  for (Txn* txn : {&batch, &probe}) txn->if_written(batches_key, number);
  const auto deadline = std::chrono::steady_clock::now() + batch_limit;
  for (bool is_due = true;;) {
    try {
      const Txn::Reply reply = gateway_.call(is_due ? batch : probe, bulk_timeout);
      if (is_due || !reply.succeeded) return;
      is_due = true;
    } catch (const Failure&) {
      if (is_given_up() || std::chrono::steady_clock::now() > deadline) throw;
      is_due = false;
      std::this_thread::sleep_for(100ms);
    }
  }
}

void Table::close() {
  Txn txn;
  add_erase(txn, generation_key(generation_));
  transact(std::move(txn), call_timeout);
}

void Table::scrub() {
  std::uint64_t sum = 0;
  const Header header = walk(records_prefix, 0, bulk_timeout,
                             [&](const Record& record) { sum += listed_seal(record); });
  require_sound(sum == digest_at(header.revision));
  check_list(header.revision);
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
  range.revision = revision > 0 ? revision : range.header.revision;
  return range;
}

/// Reads page after page as of `revision`, or if that is 0, as of the first page, which alone
/// needs the leader. Returns that page's header.
Header Table::walk(const std::string& prefix, std::int64_t revision, Duration timeout,
                   const std::function<void(Record)>& each, const std::string& but) {
  std::optional<Header> header;
  Joiner joiner(each);
  for (Pager pager(prefix, but); !pager.done();) {
    RangeRequest request = pager.request();
    request.revision = std::max<std::int64_t>(revision, 0);
    request.as_held = revision != 0;
    Page page;
    try {
      page = revision <= 0 ? gateway_.call(request, timeout, Gateway::Until::end_of_term)
                           : gateway_.call(request, bulk_timeout);
    } catch (const Failure& failure) {
      if (pager.shrink(failure)) continue;
      throw;
    }
    if (revision <= 0) revision = page.header.revision;
    if (!header) {
      header = page.header;
      if (page.has_more && prefix.starts_with(records_prefix))
        pager.expect(large_records(prefix, revision, but));
    }
    const std::string last_key = page.has_more ? page.pairs.at(page.pairs.size() - 1).key : "";
    std::size_t bytes = 1;
    for (Pair& pair : page.pairs) bytes += joiner.add(std::move(pair));
    page.has_more ? pager.go_past(last_key, bytes) : pager.go_on();
  }
  joiner.flush();
  require_sound(!joiner.found_damage());
  return header.value_or(Header());
}

std::optional<VersionedRoster> Table::roster_in(const Range& range) const {
  if (range.records.empty()) return std::nullopt;
  const Record& record = range.records.front();
  Roster roster{{generation_, range.header.revision}, decode<std::vector<Seat>>(record.value)};
  if (const Record& last = range.records.back(); last.key == marks_key) {
    std::tie(roster.marks, roster.past) = decode<std::pair<Marks, Past>>(last.value);
    roster.unfold();
  }
  note_last_change(roster, range.records);
  return VersionedRoster{std::move(roster), record.revision};
}

Txn::Reply Table::transact(Txn txn, Duration timeout) {
  txn.if_exists(generation_key(generation_));
  return gateway_.call(txn, timeout, Gateway::Until::end_of_term);
}

/// A member answers a write once it has applied all before it. This one's condition never holds.
void Table::catch_up() {
  transact(confirmation().if_at_revision(confirmation_key, -1), call_timeout);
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
    Txn txn;
    add_listed(txn, {receipt_key, encode(change)});
    const Txn::Reply reply = transact(txn.if_at_revision(change_key, change), call_timeout);
    if (reply.succeeded) return;
    confirm(reply.header, call_timeout);  // It fails if the generation is over.
  }
}

/// A new leader may take a write before it learns what its predecessor committed. Hence the terms.
void Table::confirm(Header header, Duration timeout) {
  if (planted("answer-unconfirmed")) return;
  while (true) {
    const Txn::Reply reply = transact(confirmation(), timeout);
    if (!reply.succeeded) fail("generation {} of the records is over", generation_);
    if (reply.header.term == header.term) return;
    header = reply.header;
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
