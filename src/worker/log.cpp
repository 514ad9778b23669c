#include "worker/log.hpp"

#include <algorithm>
#include <limits>

#include "base/planted.hpp"
#include "halo/streams.hpp"

namespace adhex::worker {
namespace {

constexpr std::size_t trades_in_flight = 2;
constexpr std::uint64_t no_end = std::numeric_limits<std::uint64_t>::max();

void erase(Mailbox& mailbox, std::uint64_t first, std::uint64_t end) {
  mailbox.sent.erase(first, end);
  mailbox.received.erase(first, end);
}

}  // namespace

void Log::begin_epoch() { std::fill_n(lanes_.begin(), halo::first_logged_lane, Mailbox()); }

void Log::clear() {
  forward() = reverse() = {};
  first_place_ = 0;
  dropped_ = false;
}

void Log::begin_beat(const sweep::Trade& first) {
  const std::uint64_t place = first.occasion.place;
  first_place_ = sweep::beat_at(place);
  floor_ = place;
  keeps_forward_ = first.needed_again || first.occasion.pass == halo::Pass::reverse;
  dropped_ = false;
  erase(forward(), 0, first_place_);
  erase(reverse(), 0, first_place_);
}

void Log::open(sweep::Trade& trade) {
  const halo::Occasion& occasion = trade.occasion;
  if (occasion.logged && sweep::beat_at(occasion.place) != first_place_) {
    begin_beat(trade);
  }
  Mailbox& mailbox = lanes_[halo::lane_of(occasion)];
  mailbox.open(trade, trade.needed_again && !dropped_);
  for (const halo::Parcel& parcel : trade.out) {
    if (!trade.is_companion(parcel.name.target)) mailbox.sent.add(parcel);
  }
  if ((!occasion.logged || dropped_) && mailbox.sent.places() > trades_in_flight) {
    mailbox.sent.erase(0, occasion.place + 1 - trades_in_flight);
  }
}

void Log::settle(std::uint64_t place, int rounds) {
  const int tick = sweep::tick_at(place);
  if (sweep::beat_at(place) != first_place_ || place <= floor_) return;
  floor_ = place;
  const std::uint64_t first = planted("log-forgets-chapter") ? place : place - halo::chapter_rounds;
  (keeps_forward_ ? reverse() : forward()).sent.erase(0, first);
  if (tick > rounds) erase(forward(), first_place_ + (2 * rounds - tick), no_end);
}

std::uint64_t Log::forward_bytes() const {
  const Mailbox& mailbox = lanes_[halo::lane_of(halo::Pass::forward, true)];
  return keeps_forward_ ? mailbox.sent.bytes() + mailbox.received.bytes() : 0;
}

void Log::trim_to(std::uint64_t bytes) {
  Rack& sent = (keeps_forward_ ? reverse() : forward()).sent;
  while (sent.places() > trades_in_flight && forward_bytes() + sent.bytes() > bytes) {
    const std::uint64_t end = sent.first_place() + 1;
    sent.erase(0, end);
    floor_ = std::max(floor_, end + halo::chapter_rounds);
  }
}

/// The next trades clear the racks.
void Log::drop_forward() {
  dropped_ = true;
  keeps_forward_ = false;
  floor_ = no_end;
}

}  // namespace adhex::worker
