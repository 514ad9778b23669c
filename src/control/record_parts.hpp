// A job's large record is written in small parts, ahead of the change that it belongs to. So no
// transaction keeps a slow link busy for a lease, and no entry of etcd's log is large.
//
//   KEY                  a pointer to SET, in place of the value
//   SET#N                the Nth part. SET is KEY#TERM.NUMBER, so loading KEY brings the parts too
//   state/parts/SET      PartsRecord, for as long as any part may exist
#pragma once

#include <map>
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

/// One leader's knowledge of which records have parts.
class RecordParts {
 public:
  explicit RecordParts(std::uint64_t term) : term_(term) {}

  /// Takes a record of keys::parts. Throws a Failure if it can't be read.
  void load(const Record& record);
  /// These erase the loaded sets that no record points to.
  std::vector<Change> take_leftovers() { return std::exchange(leftovers_, {}); }
  /// Recorded in this order, they have the effect of `change`, which comes with just one of them.
  std::vector<Change> cut(Change change);

 private:
  std::uint64_t term_;
  std::uint64_t sets_made_ = 0;
  std::map<std::string, PartsRecord> of_key_;
  std::vector<Change> leftovers_;
};

/// A loaded record, and then the parts that begin with its key.
using Parted = std::vector<Record>;

/// `loaded` is sorted by key. Parts of no record are left out.
std::vector<Parted> group_parts(std::vector<Record> loaded);
/// The record as it was before it was cut. Throws a Failure if a part is missing.
Record join_parts(const Parted& parted);

}  // namespace adhex::control
