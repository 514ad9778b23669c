#include "control/bulletin.hpp"

#include <algorithm>

namespace adhex::control {
namespace {

constexpr std::uint32_t fan_out = 16;
constexpr std::size_t kept_words = 256;

const NodeName& name_of(const Seat& seat) { return seat.member.name; }

template <class Entries>
auto newer_than(std::uint64_t version, const Entries& entries) {
  std::vector<typename Entries::value_type> newer;
  std::ranges::copy_if(entries, std::back_inserter(newer),
                       [&](const auto& entry) { return entry.version > version; });
  return newer;
}

}  // namespace

std::optional<Bulletin> Board::apply(const Bulletin& bulletin) {
  if (bulletin.leader.term < head_.leader.term) return std::nullopt;
  const bool new_term = bulletin.leader.term > head_.leader.term;
  const std::uint64_t known = new_term ? 0 : head_.version;
  if (bulletin.since > known || bulletin.version <= known) return std::nullopt;
  if (new_term) {
    seats_.clear();
    words_.clear();
  }
  head_ = {bulletin.leader, 0, bulletin.version, bulletin.single_machine, bulletin.silence};
  head_.life = bulletin.life;
  Bulletin news = head_;
  news.since = known;
  news.seats = newer_than(known, bulletin.seats);
  news.words = newer_than(known, bulletin.words);
  for (const Seat& seat : news.seats) pin(seat);
  for (const Word& word : news.words) pin(word);
  return news;
}

void Board::pin(const Seat& seat) {
  const auto place = std::ranges::lower_bound(seats_, seat.member.name, {}, name_of);
  if (place != seats_.end() && place->member.name == seat.member.name) {
    *place = seat;
  } else {
    seats_.insert(place, seat);
  }
}

void Board::pin(const Word& word) {
  std::erase_if(words_, [&](const Word& older) { return older.job == word.job; });
  words_.push_back(word);
  if (words_.size() > kept_words) words_.pop_front();
}

Bulletin Board::since(std::uint64_t term, std::uint64_t version) const {
  Bulletin bulletin = head_;
  bulletin.since = term == head_.leader.term ? version : 0;
  if (bulletin.since < head_.version) {
    bulletin.seats = newer_than(bulletin.since, seats_);
    bulletin.words = newer_than(bulletin.since, words_);
  }
  return bulletin;
}

const Seat* Board::find(const NodeName& name) const {
  const auto place = std::ranges::lower_bound(seats_, name, {}, name_of);
  return place != seats_.end() && place->member.name == name ? &*place : nullptr;
}

View Board::view() const {
  View view{head_.leader.term, head_.version, head_.leader.name, {}, head_.single_machine};
  view.life = head_.life;
  view.members.reserve(seats_.size());
  for (const Seat& seat : seats_) view.members.push_back(seat.member);
  return view;
}

Board::Family Board::family(const NodeName& name) const {
  const NodeName& root = head_.leader.name;
  std::vector<const NodeName*> relays(seats_.size());
  for (const Seat& seat : seats_) {
    if (seat.answers() && seat.slot < relays.size()) relays[seat.slot] = &seat.member.name;
  }
  const auto parent_of = [&](std::uint32_t slot) -> const NodeName& {
    while (slot >= fan_out) {
      slot = slot / fan_out - 1;
      if (slot < relays.size() && relays[slot] != nullptr) return *relays[slot];
    }
    return root;
  };
  Family family{.parent = name == root ? NodeName() : root};
  for (const Seat& seat : seats_) {
    if (!seat.answers() || seat.member.name == root) continue;
    const NodeName& parent = parent_of(seat.slot);
    if (seat.member.name == name) family.parent = parent;
    if (parent == name) family.children.push_back(seat.member.name);
  }
  return family;
}

}  // namespace adhex::control
