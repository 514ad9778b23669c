#include "etcd/witnesses.hpp"

#include "protocol/zones.hpp"

namespace adhex::etcd {

void Witnesses::set_view(const View& view) {
  elsewhere_.clear();
  const auto self = std::ranges::find(view.members, host_.name(), &Member::name);
  if (self == view.members.end() || Zones(view.members).up() < 2) return;
  for (const Member& member : view.members) {
    if (member.zone != self->zone) elsewhere_.insert(member.name);
  }
}

/// A learner counts against its zone, since etcd may have given it its vote already.
bool Witnesses::are_needed() const {
  if (elsewhere_.empty() || !roster_.is_for_saving()) return false;
  const std::size_t here = std::ranges::count_if(
      roster_.seats, [&](const Seat& seat) { return !elsewhere_.contains(seat.node); });
  return 2 * here > roster_.voters();
}

void Witnesses::then(Callback saved) {
  if (waiting_.empty() && !are_needed()) return saved();
  waiting_.push_back(std::move(saved));
  if (waiting_.size() == 1) ask_soon({});
}

void Witnesses::hear(std::uint64_t number) {
  if (number == question_) release(covered_);
}

void Witnesses::ask_soon(Duration delay) {
  host_.after(delay, timer_.emplace().bind([this] {
    if (waiting_.empty()) return;
    if (!are_needed()) return release(waiting_.size());
    if (question_ == 0) {
      question_ = host_.random() | 1;
      covered_ = waiting_.size();
    }
    for (const Seat& seat : roster_.seats) {
      if (elsewhere_.contains(seat.node)) ask_(seat, question_);
    }
    ask_soon(std::chrono::milliseconds(250));
  }));
}

void Witnesses::release(std::size_t count) {
  question_ = covered_ = 0;
  for (; count > 0; --count) {
    const Callback saved = std::move(waiting_.front());
    waiting_.pop_front();
    saved();
  }
  ask_soon({});
}

}  // namespace adhex::etcd
