#include "control/publisher.hpp"

#include <algorithm>
#include <utility>

namespace adhex::control {

Publisher::Publisher(Host& host, Recorder& recorder, Bulletin head,
                     std::function<void(const Bulletin&)> publish)
    : recorder_(recorder),
      head_(std::move(head)),
      publish_(std::move(publish)),
      trigger_(host, [this] { flush(); }) {}

void Publisher::tell(const Seat& seat) {
  members_ = std::max(members_, seat.slot + 1);
  recorder_.then([this, seat] {
    seats_[seat.member.name] = seat;
    flush_soon();
  });
}

void Publisher::tell(const Word& word) {
  recorder_.then([this, word] {
    words_[word.job] = word;
    flush_soon();
  });
}

void Publisher::set_life(const ClusterLife& life) {
  recorder_.then([this, life] { head_.life = life; });
}

void Publisher::set_silence(Duration silence) {
  recorder_.then([this, silence] {
    head_.silence = silence;
    flush_soon();
  });
}

/// A bulletin costs every member a message, so a large cluster gets fewer, with more in each.
void Publisher::flush_soon() {
  changed_ = true;
  trigger_.pull(members_ * 200us);
}

void Publisher::flush() {
  if (!std::exchange(changed_, false)) return;
  head_.since = head_.version++;
  Bulletin bulletin = head_;
  for (auto& [name, seat] : std::exchange(seats_, {})) {
    seat.version = head_.version;
    bulletin.seats.push_back(std::move(seat));
  }
  for (auto& [job, word] : std::exchange(words_, {})) {
    word.version = head_.version;
    bulletin.words.push_back(std::move(word));
  }
  publish_(bulletin);
}

}  // namespace adhex::control
