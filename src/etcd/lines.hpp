// How the records of two nodes compare, and which of two rival lines gives way. protocol/line.hpp
// defines lines and saves. A node follows one line, which is that of its `known`.
//
// The rule: records replace others only if they have all the saves of those, or come from an
// operator's order that knew of the rest. Otherwise the two are *rivals*. A rival that has saved
// nothing of its own gives way, and two that both have saved stay apart until the operator chooses.
#pragma once

#include <set>

#include "etcd/roster.hpp"

namespace adhex::etcd {

using adhex::kin_of;
/// The one place that holds the rule. Nodes learn, join and copy only records that are no rivals.
Kin kin_of(const Roster& one, const Roster& other);
inline bool are_rivals(const Roster& one, const Roster& other) {
  return kin_of(one, other) == Kin::rival;
}

/// By line, and then by position.
bool is_later(const Roster& one, const Roster& other);

/// Whether `winner` may lack what `loser` has, although it replaces it.
bool is_set_back(const Roster& winner, const Roster& loser);

/// Whether a copy must go once it is set aside, since it could outrank what `entered` will hold.
bool must_make_way(const Roster& copy, const Roster& entered);

/// Whether the node has left the line of its copy, which must go once it is set aside. It would
/// count as damage when the node gets a seat. On a disk that has a seat already, it should.
bool has_left_its_copy(const Holding& holding);

/// Whether `copy` may hold a save that `line` lacks, so that its node must not follow `line`.
bool is_ahead(const Roster& copy, const Roster& line);

/// Whether a node that follows `known` keeps the copy `one` in place of `other`.
bool is_better_copy(const Roster& one, const Roster& other, const Roster& known);

/// Its `known`, unless its copy shows a second voter or a save that it had no time to note.
const Roster& line_of(const Holding& holding);

/// Whether a node that follows `known` obeys a leader of `line`.
bool follows(const Roster& known, const Line& line);

/// One less than the fewest disks that hold a write.
std::size_t bad_disks_survived(const Roster& roster);

/// A rival's nodes become `apart`, and its copies count as damage if they may have replaced any.
Reports seen_from(const Roster& line, Reports reports);

std::vector<NodeName> followers_of(const Roster& line, const Reports& reports);

/// What a node does about the nodes of other lines that it has met.
struct Standoff {
  enum class Kind : std::uint8_t {
    none,
    asking,  ///< A lone voter can't tell yet, so it neither restarts nor recruits.
    gives_way,
    apart,  ///< Neither may give way.
  };
  Kind kind = Kind::none;
  Roster rival;
  std::set<NodeName> asked;
  /// They stay with a rival that saves nothing at present. A restart does not wait for them.
  std::set<NodeName> strays;

  bool holds_back() const { return kind == Kind::asking || kind == Kind::gives_way; }
};

/// `reports` are as they came. `strangers` have named a rival as their `known`, and the `silent`
/// have been asked for long enough.
Standoff settle(const NodeName& self, const Origin& origin, const Reports& reports,
                const std::set<NodeName>& strangers, const std::set<NodeName>& silent);

}  // namespace adhex::etcd
