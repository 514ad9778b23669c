#include "protocol/ring.hpp"

#include <algorithm>

namespace adhex {
namespace {

std::uint64_t key_of(const NodeName& name) { return checksum(name).low; }

}  // namespace

Ring::Ring(std::shared_ptr<const View> view) : view_(std::move(view)) {
  places_.reserve(view_->members.size());
  for (const Member& member : view_->members) places_.push_back({key_of(member.name), &member});
  std::ranges::sort(places_, {}, &Place::key);
}

const Member* Ring::find(const NodeName& name) const {
  const auto member = std::ranges::lower_bound(view_->members, name, {}, &Member::name);
  return member != view_->members.end() && member->name == name ? &*member : nullptr;
}

std::size_t Ring::start(const PieceId& id) const {
  const auto score = [&](const Place& place) { return mix(place.key ^ id.content.low); };
  const auto first = id.is_input()
                         ? std::ranges::max_element(places_, {}, score)
                         : std::ranges::lower_bound(places_, key_of(id.home), {}, &Place::key);
  return static_cast<std::size_t>(first - places_.begin());
}

std::vector<const Member*> Ring::holders(const PieceId& id, std::size_t count) const {
  std::vector<const Member*> chosen;
  const std::size_t first = start(id);
  for (std::size_t step = 0; step < size() && chosen.size() < count; ++step) {
    const Member& member = at(first + step);
    const bool new_machine =
        std::ranges::find(chosen, member.machine, &Member::machine) == chosen.end();
    if (member.state == Member::State::up && new_machine) chosen.push_back(&member);
  }
  return chosen;
}

}  // namespace adhex
