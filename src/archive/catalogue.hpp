// What one listing of a job's objects shows: which entries there are, and what may be removed.
//
// Several writers may work at once, with no lock, and any of them may pause for any time. Three
// rules keep the furthest entry whole:
//
// 1. An entry uses only its own writer's packs.
// 2. A writer removes another's objects only if they are behind an entry of its own, and only if a
//    listing that it began after writing that entry shows no entry of the other's which is further.
// 3. An entry may use the packs of its writer's last but one, its base. It then counts only if no
//    listing since that base, up to one that was begun after writing the entry, shows another
//    writer's entry beyond the base.
//
// Each side writes before it lists, so at least one of the two sees the other.
#pragma once

#include <set>
#include <vector>

#include "archive/names.hpp"

namespace adhex::archive {

/// An entry that a writer keeps.
struct Kept {
  Stamp stamp;
  std::set<Stamp> uses;  ///< The stamps of its packs. Empty for another writer's entry.
};

class Catalogue {
 public:
  /// The entries that are known to be `unsound` count for nothing.
  Catalogue(const std::vector<std::string>& names, const std::set<Stamp>& unsound);

  /// Those that a job can go on from, the furthest first.
  std::vector<Stamp> entries() const;
  std::optional<Stamp> furthest(Rank::Stage stage) const;
  /// A distrust mark covers the steps of its evaluation that were written before it. Of such an
  /// entry, only what it holds from before that evaluation may be used.
  Rank trusted_rank(const Stamp& entry) const;

  bool has(const std::string& name) const { return names_.contains(name); }
  const std::optional<Stamp>& inputs() const { return inputs_; }
  std::uint32_t last_generation() const;
  /// The furthest entry of another writer, if that is as far as `rank`.
  std::optional<Stamp> rival(const WriterId& writer, const Rank& rank) const;
  /// Whether another writer has an entry beyond `base`, and so may remove that one's packs.
  bool is_passed(const Stamp& base) const;

  /// What `writer` may remove, the entries first. It must have no put under way. `kept` are its
  /// last entries, or the one that it went on from, the latest last.
  std::vector<std::string> garbage(const WriterId& writer, const std::vector<Kept>& kept) const;

 private:
  bool is_spent_mark(const Stamp& mark, const Stamp& latest) const;

  std::vector<ObjectName> objects_;
  std::set<std::string> names_;
  std::vector<Stamp> entries_;  ///< But for the inputs' and the unsound ones.
  std::vector<Stamp> marks_;
  std::optional<Stamp> inputs_;  ///< The last entry of the inputs, which replaces the others.
};

}  // namespace adhex::archive
