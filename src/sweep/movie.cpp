#include "sweep/movie.hpp"

#include "base/planted.hpp"
#include "model/observables/names.hpp"
#include "model/readout.hpp"

namespace adhex::sweep {

void Movie::begin_beat(const Forward& op) {
  beat_ = op.beat;
  first_save_ = op.first_save;
  next_ = std::ranges::count_if(
      steps(), [&](int step) { return !op.films || frame_tick(problem_, step) <= op.from.tick; });
  exposures_.clear();
  is_writing_ = false;
  digests_.clear();
  sum_of_digests_ = 0;
}

const Movie::Digests& Movie::digests() const {
  Fingerprint sum = 0;
  for (const auto& [name, digest] : digests_) sum += fingerprint(name, digest);
  if (sum != sum_of_digests_) model::throw_corrupted("frames' digests");
  return digests_;
}

bool Movie::aim(int round) {
  for (const int step : std::span(steps()).subspan(next_)) {
    if (frame_tick(problem_, step) != round + 1) break;
    exposures_.push_back({step, Values(cells_.owned_count())});
  }
  stepper_.expose(exposures_);
  return !exposures_.empty();
}

Routine Movie::write(int round) {
  Deliver request;
  context_.timed(&Spent::saving, [&] {
    for (model::Exposure& frame : std::exchange(exposures_, {})) {
      plant_flip("flip-in-a-frame", frame.voltage);
      const std::string name = model::frame_name(beat_, next_++);
      digests_[name] = model::digest_of(problem_, name, cells_, frame.voltage);
      sum_of_digests_ += fingerprint(name, digests_[name]);
      plant_flip_at("flip-in-a-blocks-digest", &digests_[name]);
      const Bytes bytes = Bytes::adopt(std::move(frame.voltage));
      request.pieces.push_back({first_save_ + round + 1, name, bytes, checksum(bytes.view())});
      model::check_parity("frames",
                          parity_of(std::as_bytes(std::span(bytes.view()))) ^ frame.parity);
    }
  });
  is_writing_ = true;
  co_await context_.port.ask(&request);
}

Routine Movie::flush() {
  Deliver nothing;
  if (std::exchange(is_writing_, false)) co_await context_.port.ask(&nothing);
}

}  // namespace adhex::sweep
