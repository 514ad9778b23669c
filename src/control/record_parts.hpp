// A job's large record is written in small parts, ahead of the change that it belongs to. So no
// transaction keeps a slow link busy for a lease, and no entry of etcd's log is large.
//
//   KEY                  a pointer to SET, in place of the value
//   SET#N                the Nth part. SET is KEY#TERM.NUMBER, so loading KEY brings the parts too
//   state/parts/SET      PartsRecord, for as long as any part may exist
//
// All answers wait for a change. So parts may be written *ahead*, before the leader makes it. A job
// has no id by then, so its spec's SET has keys::body for KEY, and is loaded by itself. The result
// begins with the same job, and so inherits most of those parts.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/stored.hpp"

namespace adhex::control {

/// With a second hop and two followers, it takes a third of a second at 10 Mbit/s.
inline constexpr std::size_t part_bytes = std::size_t{128} << 10;

/// All or nothing.
struct Change {
  std::vector<Record> puts;
  std::vector<std::string> erases;
};

/// Parts that are written ahead. They are erased once nobody holds this, unless a change has used
/// them.
struct Ahead {
  Record record;
  PartsRecord parts;
  std::vector<std::size_t> numbers;  ///< Of the parts to write.
  std::size_t begun = 0;             ///< So many of them.
  bool is_ready = false;             ///< All are written, and no change has used them.
  std::vector<Callback> waiting;
};

/// One leader's knowledge of which records have parts.
class RecordParts {
 public:
  explicit RecordParts(std::uint64_t term) : term_(term) {}

  /// Takes a record of keys::parts. Throws a Failure if it can't be read.
  void load(const Record& record);
  /// These erase the loaded sets that no record points to.
  std::vector<Change> take_leftovers() { return std::exchange(leftovers_, {}); }
  /// Recorded in this order, they have the effect of `change`, which comes with just one of them.
  /// Of the ready parts that are most like a record's, it writes only those that differ.
  std::vector<Change> cut(Change change);

  /// Null if the record needs no parts. Equal records share one.
  std::shared_ptr<Ahead> plan_ahead(Record record);
  /// The next part, first come first served, or an erasure. With the last part comes its owner.
  std::optional<std::pair<Change, std::shared_ptr<Ahead>>> step_ahead();

 private:
  PartsRecord new_set(const Record& record);
  const PartsRecord* testator_of(const std::string& key) const;
  std::shared_ptr<Ahead> take_ahead(const PartsRecord& wanted);
  void inherit(PartsRecord& parts, Change& change);
  void write_parts(PartsRecord& parts, const Bytes& value, std::vector<Change>& steps);

  std::uint64_t term_;
  std::uint64_t sets_made_ = 0;
  std::map<std::string, PartsRecord> of_key_;
  std::vector<Change> leftovers_;
  std::list<std::shared_ptr<Ahead>> ahead_;
};

using Loaded = std::function<void(std::optional<std::vector<Record>>)>;
/// Records::load(), followed by the parts that those records have elsewhere.
void load_with_parts(Records& records, const std::string& prefix, Loaded done);

/// A loaded record, and then the parts that it points to.
using Parted = std::vector<Record>;

/// Parts of no record are left out.
std::vector<Parted> group_parts(std::vector<Record> loaded);
/// The record as it was before it was cut. Throws a Failure if a part is missing.
Record join_parts(const Parted& parted);

}  // namespace adhex::control
