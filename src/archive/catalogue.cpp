#include "archive/catalogue.hpp"

#include <algorithm>
#include <tuple>

namespace adhex::archive {

using Kind = ObjectName::Kind;

Catalogue::Catalogue(const std::vector<std::string>& names, const std::set<Stamp>& unsound)
    : names_(names.begin(), names.end()) {
  for (const std::string& text : names_) {
    const std::optional<ObjectName> name = ObjectName::parse(text);
    if (!name) continue;
    objects_.push_back(*name);
    const Stamp& stamp = name->stamp;
    if (name->kind == Kind::distrust) marks_.push_back(stamp);
    if (name->kind != Kind::entry || unsound.contains(stamp)) continue;
    if (stamp.rank.stage == Rank::Stage::inputs) {
      inputs_ = std::max(stamp, inputs_.value_or(stamp));
    } else {
      entries_.push_back(stamp);
    }
  }
}

std::vector<Stamp> Catalogue::entries() const {
  std::vector<Stamp> sorted = entries_;
  std::ranges::sort(sorted, std::greater(),
                    [this](const Stamp& entry) { return std::pair(trusted_rank(entry), entry); });
  return sorted;
}

std::optional<Stamp> Catalogue::furthest(Rank::Stage stage) const {
  if (stage == Rank::Stage::inputs) return inputs_;
  for (const Stamp& entry : entries()) {
    if (entry.rank.stage == stage) return entry;
  }
  return std::nullopt;
}

Rank Catalogue::trusted_rank(const Stamp& entry) const {
  const Rank start = entry.rank.evaluation_start();
  const auto covers = [&](const Stamp& mark) {
    return mark.rank == start &&
           std::tie(entry.writer, entry.serial) < std::tie(mark.writer, mark.serial);
  };
  return std::ranges::any_of(marks_, covers) ? start : entry.rank;
}

std::uint32_t Catalogue::last_generation() const {
  std::uint32_t last = 0;
  for (const ObjectName& object : objects_) last = std::max(last, object.stamp.writer.generation);
  return last;
}

std::optional<Stamp> Catalogue::rival(const WriterId& writer, const Rank& rank) const {
  for (const Stamp& entry : entries()) {
    if (entry.writer != writer && trusted_rank(entry) >= rank) return entry;
  }
  return std::nullopt;
}

bool Catalogue::is_passed(const Stamp& base) const {
  return std::ranges::any_of(
      entries_, [&](const Stamp& entry) { return entry.writer != base.writer && entry > base; });
}

bool Catalogue::is_spent_mark(const Stamp& mark, const Stamp& latest) const {
  const auto may_cover = [&](const ObjectName& object) {
    return object.kind == Kind::entry && object.stamp.rank.evaluation_start() == mark.rank;
  };
  return latest.rank.evaluation_start() > mark.rank && std::ranges::none_of(objects_, may_cover);
}

std::vector<std::string> Catalogue::garbage(const WriterId& writer,
                                            const std::vector<Kept>& kept) const {
  // The lowest stamp, with which nothing of the others' is removed, unless it has an entry.
  const Stamp latest =
      !kept.empty() && kept.back().stamp.writer == writer ? kept.back().stamp : Stamp();
  std::set<WriterId> spared;
  for (const Kept& entry : kept) spared.insert(entry.stamp.writer);
  for (const Stamp& entry : entries_) {
    if (entry > latest) spared.insert(entry.writer);
  }
  const auto is_garbage = [&](const ObjectName& object) {
    const Stamp& stamp = object.stamp;
    if (object.kind == Kind::distrust) return is_spent_mark(stamp, latest);
    if (stamp.rank.stage == Rank::Stage::inputs)
      return stamp.writer == writer ? stamp != inputs_ : stamp < inputs_;
    if (stamp.writer != writer) return stamp < latest && !spared.contains(stamp.writer);
    return std::ranges::none_of(kept, [&](const Kept& entry) {
      return object.kind == Kind::entry ? entry.stamp == stamp : entry.uses.contains(stamp);
    });
  };
  std::vector<std::string> names;
  for (const bool entries : {true, false}) {
    for (const ObjectName& object : objects_) {
      if ((object.kind == Kind::entry) == entries && is_garbage(object))
        names.push_back(object.text);
    }
  }
  return names;
}

}  // namespace adhex::archive
