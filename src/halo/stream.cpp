#include "halo/stream.hpp"

#include <algorithm>

#include "halo/exchange.hpp"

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

void Stream::encode(Message& message, std::span<const Part> parts) {
  const std::size_t groups = message.values.size() / sizeof(Words) + parts.size();
  const auto [bytes, first] = Bytes::allocate<char>(groups * most_group_bytes + padding);
  const char* values = message.values.data();
  char* end = first;
  follow(parts);
  for (std::size_t i = 0; i < parts.size(); values += parts[i++].count * sizeof(double))
    end = parts_[i].predictor.encode(values, parts[i].count, end);
  std::fill_n(end, padding, 0);
  message.values = bytes.slice(0, end - first + padding);
  message.coded = true;
}

void Stream::decode(Message& message, std::span<const Part> parts) {
  std::size_t count = 0;
  for (const Part& part : parts) count += part.count;
  const auto [bytes, first] = Bytes::allocate<double>(count + group);
  const Bytes& coded = message.values;
  const char* in = coded.size() < padding ? nullptr : coded.data();
  const char* end = coded.data() + std::max(coded.size(), padding) - padding;
  double* values = first;
  follow(parts);
  for (std::size_t i = 0; i < parts.size() && in != nullptr; values += parts[i++].count)
    in = parts_[i].predictor.decode(in, end, parts[i].count, values);
  if (in == nullptr || in != end) throw Unsound("a contribution could not be decoded");
  message.values = bytes.slice(0, count * sizeof(double));
  message.coded = false;
}

}  // namespace adhex::halo
