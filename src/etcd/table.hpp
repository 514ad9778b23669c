// The records of one generation, as keys in etcd. All calls block, and throw a Failure if they
// don't know the answer.
//
// etcd syncs an entry before it acknowledges it, but not the fact that it is committed, and a copy
// read from a disk holds only what that disk knew to be committed. So no answer is given until a
// second write has followed in the same raft term: with it, a majority has synced that fact.
//
// A damaged database can hide a record, or show an earlier or erased one, with a sound seal. So
// each seal is also listed under a key of its own, and the *digest* is the sum of the records'
// seals. A transaction takes the seals that it replaces from that list, once that has matched the
// digest.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "etcd/gateway.hpp"
#include "etcd/roster.hpp"
#include "protocol/records.hpp"

namespace adhex::etcd {

/// All the records as of one position: what a generation begins with, and what a backup holds.
struct Copy {
  Roster roster;
  std::vector<std::pair<std::string, Bytes>> records;
  std::string cluster;  ///< Its id, in a backup.
  ADHEX_FIELDS(roster, records, cluster)
};

struct VersionedRoster {
  Roster roster;
  std::int64_t version = 0;
};

class Table {
 public:
  /// A call fails if the member that answers belongs to another generation.
  Table(Gateway& gateway, std::int64_t generation) : gateway_(gateway), generation_(generation) {}

  /// Here and below, keys that go on from the prefix with `but` are left out, unless that is empty.
  std::vector<Record> load(const std::string& prefix, const std::string& but = {});
  /// The one answer that is given without a second write.
  std::vector<Record> peek(const std::string& prefix);
  Committed commit(const Transaction& transaction, Duration timeout);

  /// Nothing until the generation is seeded.
  std::optional<VersionedRoster> roster();
  /// Writes its seats and marks. Fails if the roster is no longer at `version`.
  VersionedRoster set_roster(Roster roster, std::int64_t version);

  /// Keeps trying for as long as it gets on, however slowly.
  void seed(const Copy& copy, const Roster& roster, const std::function<bool()>& is_given_up);
  /// No later call to this generation is acknowledged, by any member. dump() still works.
  void close();
  /// Nothing if the generation was never seeded.
  std::optional<Copy> dump();

  /// Reads every record from this member's database, and keeps none.
  void scrub();

  /// Whether a value or the digest has ever failed its check.
  bool is_damaged() const { return damaged_; }

 private:
  struct Range {
    std::vector<Record> records;
    Header header;
    std::int64_t revision = 0;  ///< As of which they were read.
  };
  struct Digest {
    std::uint64_t sum = 0;
    std::int64_t version = 0;
  };
  /// The digest as this member has it, less the seals of `keys`.
  Digest digest_without(const std::vector<std::string>& keys);
  std::optional<std::uint64_t> digest_at(std::int64_t revision);
  std::uint64_t listed_sum(const std::string& prefix, std::int64_t revision,
                           const std::string& but = {});
  std::map<std::string, std::size_t> large_records(const std::string& prefix, std::int64_t revision,
                                                   const std::string& but);
  void check_list(std::int64_t revision);
  void check_against_list(const std::string& prefix, const Range& range,
                          const std::string& but = {});
  void require_sound(bool sound);
  Range read(const std::string& prefix, std::int64_t revision, Duration timeout,
             const std::string& but = {});
  Header walk(const std::string& prefix, std::int64_t revision, Duration timeout,
              const std::function<void(Record)>& each, const std::string& but = {});
  std::vector<Record> records_in(Range range) const;
  std::optional<VersionedRoster> roster_in(const Range& range) const;
  void write_batch(Txn batch, int number, const std::function<bool()>& is_given_up);
  Txn::Reply transact(Txn txn, Duration timeout);
  void confirm(Header header, Duration timeout);
  void catch_up();
  void write_receipt();
  std::int64_t widen(std::int64_t revision) const;
  std::int64_t narrow(std::int64_t revision) const;

  Gateway& gateway_;
  std::int64_t generation_;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> list_checked_ = false;
};

}  // namespace adhex::etcd
