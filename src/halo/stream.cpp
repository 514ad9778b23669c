#include "halo/stream.hpp"

#include <algorithm>
#include <utility>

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
  for (const Followed& part : parts_) bytes += sizeof part + part.bytes();
  return bytes;
}

const Stream::Followed& Stream::after(std::size_t part) const {
  if (parts_[part].bytes() == 0) return parts_[part];
  while (part + 1 < parts_.size() && parts_[++part].bytes() == 0) {
  }
  return parts_[part];
}

LatticePredictor& Stream::Followed::turn_to_lattice(std::size_t count) {
  on_lattice.begin(count, std::exchange(predictor, {}).resting());
  return on_lattice;
}

Predictor& Stream::Followed::leave_lattice() {
  on_lattice = {};
  return predictor;
}

void Stream::encode(Message& message, std::span<const Part> parts, bool rounded) {
  follow(parts);
  Packer out(message.values.size() / sizeof(Group) + parts.size(),
             parts.size() * Predictor::most_notes);
  const auto* values = std::bit_cast<const double*>(message.values.data());
  for (std::size_t i = 0; i < parts.size(); values += parts[i++].count) {
    const std::span part(values, parts[i].count);
    const Lattice lattice = rounded && !part.empty() ? lattice_of(part) : Lattice();
    const Followed& next = after(i);
    if (lattice.exponent && !lattice.uniform) {
      parts_[i].turn_to_lattice(part.size()).encode(part, *lattice.exponent, next.on_lattice, out);
    } else {
      parts_[i].leave_lattice().encode(lattice.uniform ? part.first(1) : part, next.predictor, out);
    }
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
    const std::span part(values, parts[i].count);
    const Followed& next = after(i);
    if (!part.empty() && LatticePredictor::has_written(in.peek())) {
      parts_[i].turn_to_lattice(part.size()).decode(in, next.on_lattice, part);
    } else {
      parts_[i].leave_lattice().decode(in, next.predictor, part);
    }
  }
  in.finish();
  message.values = bytes.slice(0, count * sizeof(double));
  message.coded = false;
}

}  // namespace adhex::halo
