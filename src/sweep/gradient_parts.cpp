#include "sweep/gradient_parts.hpp"

#include <bit>

#include "base/planted.hpp"
#include "sweep/field_codec.hpp"
#include "sweep/saves.hpp"

namespace adhex::sweep {
namespace {

Strides strides_of(const model::Problem& problem, const Cells& cells) {
  return problem.sleeps ? Strides() : Strides::of(cells.padded());
}

}  // namespace

halo::Selection GradientParts::finished_at(int round) const {
  const int end = round + gradient_chunk_rounds(problem_.rounds());
  const int k = problem_.round_steps;
  return band_.waking_in(round * k, end * k, round * k);
}

halo::Selection GradientParts::unfinished_at(int round) const {
  const int length = gradient_chunk_rounds(problem_.rounds());
  const int k = problem_.round_steps;
  const int end = (round + (planted("save-forgets-tiles") ? 0 : length - 1)) / length * length;
  return band_.waking_in(0, end * k, round * k);
}

const halo::Route& GradientParts::route() {
  const auto layout = [this](Index cell) { return cells_.padded_index(cell); };
  return route_ ? *route_ : route_.emplace(cells_, cells_.padded(), layout, problem_.sleeps);
}

GradientParts::Coded GradientParts::read(Fields& gradient, const halo::Selection& tiles) {
  Coded coded;
  const std::size_t size = route().size(tiles);
  const auto [room, values] = Bytes::allocate<double>(size);
  for (auto& [name, field] : gradient) {
    halo::Field(field.data()).pack(route(), tiles, 0, values);
    coded[name] = encode_field({values, size}, strides_of(problem_, cells_));
  }
  return coded;
}

void GradientParts::write(const Coded& coded, const halo::Selection& tiles, Fields& gradient) {
  Values values(route().size(tiles));
  for (const auto& [name, bytes] : coded) {
    decode_field(bytes, values, strides_of(problem_, cells_));
    halo::Field(gradient.at(name).data()).unpack(route(), tiles, 0, values.data());
  }
}

std::uint64_t GradientParts::hash(const Fields& gradient) {
  std::uint64_t hash = 0;
  std::uint64_t key = 1;
  for (const auto& [name, field] : gradient) {
    for (const double value : field) {
      const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
      hash += (bits ^ bits >> 32) * (key += 2);
    }
  }
  return hash;
}

}  // namespace adhex::sweep
