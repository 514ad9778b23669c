// A *line* is one history of the records. There can be several: keepers may restart from old or
// empty disks while the others are away, and an operator may restore a backup. Positions, terms and
// job ids compare only within one line.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "protocol/view.hpp"

namespace adhex {

/// Names a line. A random mark is appended at the first start, at each setback, and whenever the
/// records go from one voter to two. Records of an older release have none until they restart.
using Marks = std::vector<std::uint64_t>;

enum class Kin : std::uint8_t { same, earlier, later, rival };

/// What the line `one` is to `other`. A line is earlier than those that begin with its marks.
inline Kin kin_of(const Marks& one, const Marks& other) {
  const auto [ours, theirs] = std::ranges::mismatch(one, other);
  if (ours == one.end()) return theirs == other.end() ? Kin::same : Kin::earlier;
  return theirs == other.end() ? Kin::later : Kin::rival;
}

/// How far one generation of the records (one etcd cluster) has saved. A *save* is a change of a
/// job that users are told is safe: its submission, its progress, its end or its removal.
struct LastSave {
  std::int64_t revision = 0;  ///< 0 if it has saved nothing.
  /// A hash of its voters. It is 0 if the records then went on without hearing all of them.
  std::uint64_t voters = 0;
  ADHEX_FIELDS(revision, voters)
  bool operator==(const LastSave&) const = default;
};

/// What some records have, by the founder of each generation that could save. It is copied with the
/// records, like a version vector. An operator's order adds the saves that it knew of and dropped.
using Saves = std::map<std::uint64_t, LastSave>;

inline LastSave last_save(const Saves& saves, std::uint64_t founder) {
  const auto found = saves.find(founder);
  return found == saves.end() ? LastSave{} : found->second;
}

inline bool includes(const Saves& saves, const Saves& others) {
  return std::ranges::all_of(others, [&](const auto& other) {
    return last_save(saves, other.first).revision >= other.second.revision;
  });
}

/// The line in which a leader was elected.
struct Line {
  Marks marks;
  /// The mark that a second voter will add, if there is only one. It is drawn by that voter's
  /// process, so an old disk of the same line has another.
  std::uint64_t growth = 0;
  ClusterLife life;           ///< For nodes whose records have no marks yet.
  std::uint64_t founder = 0;  ///< Of the generation.
  Saves saves;                ///< As of the election.
  ADHEX_FIELDS(marks, growth, life, founder, saves)

  /// Whether the records go on in `later` with all that they have now.
  bool leads_to(const Marks& later) const {
    return later.size() >= marks.size() && std::equal(marks.begin(), marks.end(), later.begin()) &&
           std::all_of(later.begin() + std::ssize(marks), later.end(),
                       [this](std::uint64_t mark) { return mark == growth; });
  }
  /// Whether the generation that `other` founded is this one, or one of the two descends from the
  /// other with all of its saves.
  bool shares_saves_with(std::uint64_t other, const Saves& others) const {
    const auto descends = [](const Saves& later, std::uint64_t from, const Saves& earlier) {
      return includes(later, earlier) && (later.contains(from) || !earlier.contains(from));
    };
    return other == founder || descends(others, founder, saves) || descends(saves, other, others);
  }
  /// Whether the terms, jobs and epochs of the two mean the same.
  bool is_continuous_with(const Line& other) const {
    return leads_to(other.marks) || other.leads_to(marks);
  }
};

}  // namespace adhex
