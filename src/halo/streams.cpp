#include "halo/streams.hpp"

namespace adhex::halo {

namespace {
bool is_stream(Pass pass) { return pass != Pass::field && pass != Pass::field_gradient; }
}  // namespace

void Streams::begin(const Occasion& occasion) {
  if (!is_stream(occasion.pass)) return;
  Track& track = tracks_[lane_of(occasion.pass)];
  const int stride = transposed(occasion.pass) ? -round_steps_ : round_steps_;
  const auto last = std::exchange(track.last, occasion);
  if (last && last->step + stride == occasion.step) return;
  for (auto& stream : track.out) stream.second.forget();
  for (auto& stream : track.in) stream.second.forget();
}

void Streams::encode(Parcel& parcel) {
  const Pass pass = parcel.name.occasion.pass;
  if (!is_stream(pass)) return;
  parcel.values = tracks_[lane_of(pass)].out[parcel.name.direction].encode(parcel.values);
}

void Streams::decode(Parcel& parcel, std::size_t count) {
  const Pass pass = parcel.name.occasion.pass;
  if (!is_stream(pass)) return;
  parcel.values = tracks_[lane_of(pass)].in[parcel.name.direction].decode(parcel.values, count);
}

}  // namespace adhex::halo
