// How rosters compare when the records have forked (protocol/line.hpp), and which of two rival
// lines gives way.
//
// A node follows one line: that of its `known`. Only a line that can save nothing more is left: one
// that is dead, and can never restart, or that of a lone voter. And while a node may have its
// records, it is left only for a line that has all it has ever saved, or, if it is dead, for one
// that an operator has since ordered in the same cluster life. Other rivals stay apart.
#pragma once

#include <set>

#include "etcd/roster.hpp"

namespace adhex::etcd {

using adhex::kin_of;
/// Rosters of an older release have no marks, and are rivals only if their lives differ.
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

/// Whether its copy must go once it is set aside, since it is of a line that the node has left. It
/// would count as damage when the node gets a seat. It stays only to show that a seat's disk is
/// old.
bool has_left_its_copy(const Holding& holding);

/// Whether a node that follows `known` keeps the copy `one` in place of `other`.
bool is_better_copy(const Roster& one, const Roster& other, const Roster& known);

/// Its `known`, unless its copy shows a second voter that it had no time to note.
const Roster& line_of(const Holding& holding);

/// Whether a node that follows `known` obeys a leader of `line`.
bool follows(const Roster& known, const Line& line);

/// One less than the fewest disks that hold a write.
std::size_t bad_disks_survived(const Roster& roster);

/// A rival's nodes become `apart`, and its copies count as damage.
Reports seen_from(const Roster& line, Reports reports);

/// Fills in Past::passed of a roster that is about to be founded, or to replace `entered`.
void note_passed(Roster& founded, const Reports& reports);

/// Whether `founded` was planned before this disk noted an order. To enter it would erase the note.
bool has_missed_a_note(const Roster& founded, const Holding& holding);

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

/// The `known` of a node that leaves `line` for `rival`.
Roster after_giving_way(const Roster& line, Roster rival);

/// `reports` are as they came. `strangers` have named a rival as their `known`, and the `silent`
/// have been asked for long enough.
Standoff settle(const NodeName& self, const Origin& origin, const Reports& reports,
                const std::set<NodeName>& strangers, const std::set<NodeName>& silent);

}  // namespace adhex::etcd
