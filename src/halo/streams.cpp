#include "halo/streams.hpp"

#include <algorithm>

#include "halo/exchange.hpp"

namespace adhex::halo {
namespace {

/// Calls visit(part, its predictor) for each part, and drops the predictors of all others.
void follow(auto& stream, std::span<const Part> parts, const auto& visit) {
  auto next = stream.begin();
  for (const Part& part : parts) {
    while (next != stream.end() && next->first < part.number) next = stream.erase(next);
    next = stream.try_emplace(next, part.number);
    visit(part, (next++)->second);
  }
  stream.erase(next, stream.end());
}

}  // namespace

void Streams::restart() {
  for (auto* streams : {&out_, &in_}) {
    for (auto& [direction, stream] : *streams) {
      for (auto& [number, predictor] : stream) predictor.forget();
    }
  }
}

void Streams::encode(Message& message, std::span<const Part> parts) {
  const std::size_t groups = message.values.size() / sizeof(Words) + parts.size();
  const auto [bytes, first] = Bytes::allocate<char>(groups * most_group_bytes + padding);
  const char* values = message.values.data();
  char* end = first;
  follow(out_[message.name.direction], parts, [&](const Part& part, Predictor& predictor) {
    end = predictor.encode(values, part.count, end);
    values += part.count * sizeof(double);
  });
  std::fill_n(end, padding, 0);
  message.values = bytes.slice(0, end - first + padding);
  message.coded = true;
}

void Streams::decode(Message& message, std::span<const Part> parts) {
  std::size_t count = 0;
  for (const Part& part : parts) count += part.count;
  const auto [bytes, first] = Bytes::allocate<double>(count + group);
  const Bytes& coded = message.values;
  const char* in = coded.size() < padding ? nullptr : coded.data();
  const char* end = coded.data() + std::max(coded.size(), padding) - padding;
  double* values = first;
  follow(in_[message.name.direction], parts, [&](const Part& part, Predictor& predictor) {
    if (in != nullptr) in = predictor.decode(in, end, part.count, values);
    values += part.count;
  });
  if (in == nullptr || in != end) throw Unsound("a contribution could not be decoded");
  message.values = bytes.slice(0, count * sizeof(double));
  message.coded = false;
}

}  // namespace adhex::halo
