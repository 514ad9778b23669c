#include "halo/stream.hpp"

#include <algorithm>

namespace adhex::halo {

/// Gives each part a predictor, and drops those of all others.
void Stream::follow(std::span<const Part> parts) {
  if (std::ranges::equal(parts_, parts, {}, &Followed::number, &Part::number)) return;
  std::vector<Followed> before = std::exchange(parts_, {});
  parts_.reserve(parts.size());
  auto next = before.begin();
  for (const Part& part : parts) {
    while (next != before.end() && next->number < part.number) ++next;
    const bool known = next != before.end() && next->number == part.number;
    parts_.push_back(known ? std::move(*next) : Followed{part.number});
  }
}

std::size_t Stream::bytes() const {
  std::size_t bytes = 0;
  for (const Followed& part : parts_) bytes += sizeof part + part.predictor.bytes();
  return bytes;
}

const Predictor& Stream::after(std::size_t part) const {
  while (part + 1 < parts_.size() && parts_[++part].predictor.bytes() == 0) {
  }
  return parts_[part].predictor;
}

void Stream::encode(Message& message, std::span<const Part> parts) {
  follow(parts);
  Packer out(message.values.size() / sizeof(Group) + parts.size(),
             parts.size() * Predictor::most_notes);
  const auto* values = std::bit_cast<const double*>(message.values.data());
  for (std::size_t i = 0; i < parts.size(); values += parts[i++].count) {
    Predictor& predictor = parts_[i].predictor;
    predictor.encode({values, parts[i].count}, predictor.bytes() == 0 ? predictor : after(i), out);
  }
  message.values = out.finish();
  message.coded = true;
}

void Stream::decode(Message& message, std::span<const Part> parts) {
  follow(parts);
  std::size_t count = 0;
  for (const Part& part : parts) count += part.count;
  auto [bytes, values] = Bytes::allocate<double>(count + group_size);
  Unpacker in(message.values);
  for (std::size_t i = 0; i < parts.size(); values += parts[i++].count) {
    Predictor& predictor = parts_[i].predictor;
    predictor.decode(in, predictor.bytes() == 0 ? predictor : after(i), {values, parts[i].count});
  }
  in.finish();
  message.values = bytes.slice(0, count * sizeof(double));
  message.coded = false;
}

}  // namespace adhex::halo
