#include "halo/streams.hpp"

namespace adhex::halo {

void Streams::begin(const Occasion& occasion) {
  track_ = nullptr;
  if (occasion.pass == Pass::field || occasion.pass == Pass::field_gradient) return;
  const bool reverse = occasion.pass == Pass::reverse;
  track_ = &tracks_[reverse ? 1 : 0];
  const auto last = std::exchange(track_->last, occasion);
  if (last && last->step + (reverse ? -round_steps_ : round_steps_) == occasion.step) return;
  for (auto& stream : track_->out) stream.second.forget();
  for (auto& stream : track_->in) stream.second.forget();
}

void Streams::encode(Parcel& parcel) {
  if (track_ == nullptr) return;
  parcel.values = track_->out[parcel.name.direction].encode(parcel.values);
}

void Streams::decode(Parcel& parcel, std::size_t count) {
  if (track_ == nullptr) return;
  parcel.values = track_->in[parcel.name.direction].decode(parcel.values, count);
}

}  // namespace adhex::halo
