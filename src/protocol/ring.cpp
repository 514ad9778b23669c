#include "protocol/ring.hpp"

#include <algorithm>

#include "protocol/crowd.hpp"
#include "sweep/item.hpp"

namespace adhex {
namespace {

constexpr std::size_t most_sharers = 4;

std::uint64_t key_of(const NodeName& name) { return checksum(name).low; }

}  // namespace

Ring::Ring(std::shared_ptr<const View> view) : view_(std::move(view)), zones_(view_->members) {
  places_.reserve(view_->members.size());
  for (const Member& member : view_->members) places_.push_back({key_of(member.name), &member});
  std::ranges::sort(places_, {}, &Place::key);
  if (!crowd::is_large(size())) return;
  const auto leader = std::ranges::find(places_, find(view_->leader), &Place::member);
  if (leader != places_.end()) spared_ = leader - places_.begin();
}

const Member* Ring::find(const NodeName& name) const {
  const auto member = std::ranges::lower_bound(view_->members, name, {}, &Member::name);
  return member != view_->members.end() && member->name == name ? &*member : nullptr;
}

bool Ring::answers(const NodeName& name) const {
  const Member* member = find(name);
  return member != nullptr && member->state != Member::State::down;
}

Ring::Order::Order(const Ring& ring, const PieceId& id) : ring_(ring) {
  const auto& places = ring.places_;
  const auto score = [&](const Place& place) { return mix(place.key ^ id.content.low); };
  const auto first = id.is_input()
                         ? std::ranges::max_element(places, {}, score)
                         : std::ranges::lower_bound(places, key_of(id.home), {}, &Place::key);
  start_ = static_cast<std::size_t>(first - places.begin());
  if (!sweep::Item::named(id.item.name).is_of_sweep()) return;
  turn_ = static_cast<std::uint32_t>(mix(id.item.save) + id.nonce);
  if (ring.spared_) skipped_ = (*ring.spared_ + ring.size() - start_) % ring.size();
}

const Member& Ring::Order::operator[](std::size_t step) const {
  const std::size_t sharers = std::min(most_sharers, ring_.size() - 1);
  if (step > 0 && step <= sharers) step = 1 + (step - 1 + turn_) % sharers;
  if (skipped_ > 0 && step >= skipped_) step = step + 1 < ring_.size() ? step + 1 : skipped_;
  return *ring_.places_[(start_ + step) % ring_.size()].member;
}

std::vector<const Member*> Ring::holders(const PieceId& id, std::size_t count) const {
  std::vector<const Member*> chosen;
  const Order order(*this, id);
  const auto choose = [&](std::size_t until, const auto& place_of) {
    for (std::size_t step = 0; step < size() && chosen.size() < until; ++step) {
      const Member* member = &order[step];
      if (member->holds_copies() && std::ranges::count(chosen, place_of(member), place_of) == 0)
        chosen.push_back(member);
    }
  };
  choose(std::min(count, zones_.up()), [&](const Member* one) { return zones_.of(one->machine); });
  choose(count, [](const Member* one) { return std::string_view(one->machine); });
  return chosen;
}

std::uint64_t layout(const std::vector<Member>& members) {
  std::uint64_t sum = 0;
  for (const Member& member : members) {
    sum = mix(mix(sum + key_of(member.name)) + (member.state == Member::State::left ? 1 : 0));
    if (member.holds_copies()) sum = mix(mix(sum + key_of(member.machine)) + member.incarnation);
  }
  return sum | 1;
}

}  // namespace adhex
