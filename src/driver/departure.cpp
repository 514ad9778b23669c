#include "driver/departure.hpp"

#include <algorithm>

namespace adhex::driver {
namespace {

/// A block that stands at a save's tick packs it before any write shows.
constexpr Duration longest_packing = std::chrono::seconds(2);
/// A part keeps its lead if a halt ahead of it is found so soon, and is reached by all so soon.
constexpr Duration longest_search = std::chrono::seconds(3);
constexpr Duration longest_catching_up = std::chrono::seconds(10);
constexpr int greatest_margin = 1 << 16;
constexpr int most_failures = 3;
constexpr Duration rest_after_failures = std::chrono::minutes(1);

}  // namespace

void Departure::suggest(const std::string& cause, Duration now) {
  if (!order_) order_ = {cause, now};
}

void Departure::order(const std::string& cause, Duration now, std::optional<Duration> within) {
  if (!order_ || !order_->is_awaited) order_ = {.since = now, .is_awaited = true};
  order_->cause = cause;
  if (!within || now + *within >= order_->deadline.value_or(Duration::max())) return;
  if (!order_->deadline) order_->since = now;
  order_->deadline = now + *within;
}

void Departure::call_off() {
  if (order_ && order_->deadline) return;
  order_.reset();
  halt_.reset();
}

bool Departure::is_overdue(Duration now) const {
  return order_ && order_->deadline && now >= *order_->deadline;
}

void Departure::halt_at_keep(Duration now, std::uint32_t save) {
  if (order_) halt_ = {Halt::Kind::keep, save, now, now};
}

void Departure::halt_at_opening(Duration now, std::uint32_t save) {
  if (order_) halt_ = {Halt::Kind::opening, save, now, now};
}

std::uint32_t Departure::front(const Places& places) const {
  return halts_at(Halt::Kind::passed) ? places.slowest : places.fastest;
}

void Departure::choose_halt(Duration now, const Places& places) {
  // A block that heard of it too late has gone past.
  if (front(places) > halt()) {
    if (halts_at(Halt::Kind::passed)) margin_ = std::min(4 * margin_, greatest_margin);
    halt_.reset();
  }
  if (halt_ && !halts_at(Halt::Kind::paced)) return;
  if ((!halt_ || places.fastest < halt()) && places.next > places.fastest)
    halt_ = {Halt::Kind::paced, places.next, now, now};
  const Duration patience = halt_ ? longest_catching_up : longest_search;
  if (places.passed != 0 && order_.value().is_awaited && now - order_.value().since > patience)
    halt_ = {Halt::Kind::passed, places.passed, now, now};
}

void Departure::follow(Duration now, const std::optional<Places>& places, const Report& report) {
  if (!order_) return;
  const bool at_keep = halts_at(Halt::Kind::keep);
  if (places && !at_keep) choose_halt(now, *places);
  if (!halt_) return;
  const bool approaches = !at_keep && (!places || places->slowest < halt());
  if (approaches) halt_->approached = now;
  const bool is_coming = at_keep ? !report.lacks_room : approaches || report.writing;
  if (is_coming || std::ranges::binary_search(report.saves, halt())) halt_->hoped = now;
  const bool takes_too_long = now - halt_->approached > longest_stand_;
  if (takes_too_long) longest_stand_ *= 2;
  if (takes_too_long || now - halt_->hoped > longest_packing) give_up_halt(now);
}

void Departure::give_up_halt(Duration now) {
  halt_.reset();
  if (++failures_ < most_failures) return;
  failures_ = 0;
  hopeless_until_ = now + rest_after_failures;
  call_off();
}

/// Once half of the time to a deadline has passed, no better save may come.
bool Departure::ends_with(std::uint32_t save, Duration now, const std::optional<Places>& places) {
  hopeless_until_ = {};
  if (!order_) return false;
  if (order_->deadline && now - order_->since >= *order_->deadline - now) return true;
  if (!halt_ || save != halt_->save) return false;
  return halt_->kind == Halt::Kind::keep || (places && front(*places) == save);
}

}  // namespace adhex::driver
