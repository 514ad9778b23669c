#include "halo/streams.hpp"

#include "halo/exchange.hpp"

namespace adhex::halo {

bool Streams::Stream::enter(std::uint64_t place, int age) {
  if (age > 0 && next != place) return false;
  if (age == 0) predictor.forget();
  next = place + 1;
  return true;
}

void Streams::encode(Parcel& parcel, int age) {
  Stream& stream = out_[parcel.name.direction];
  parcel.coded = stream.enter(parcel.name.occasion.place, age);
  if (parcel.coded) parcel.values = stream.predictor.encode(parcel.values);
}

void Streams::decode(Parcel& parcel, int age, std::size_t count) {
  Stream& stream = in_[parcel.name.direction];
  const bool follows = stream.enter(parcel.name.occasion.place, age);
  if (!std::exchange(parcel.coded, false)) {
    if (follows) stream.predictor.encode(parcel.values);  // Only for the predictor to learn them.
  } else if (follows) {
    parcel.values = stream.predictor.decode(parcel.values, count);
  } else {
    throw Unsound("a contribution came without those that it was predicted from");
  }
}

bool Streams::can_decode(const Name& name, int age) const {
  const auto stream = in_.find(name.direction);
  return age == 0 || (stream != in_.end() && stream->second.next == name.occasion.place);
}

}  // namespace adhex::halo
