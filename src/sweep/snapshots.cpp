#include "sweep/snapshots.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "halo/exchange.hpp"

namespace adhex::sweep {

using model::Vector;

Snapshots::Snapshots(const model::Problem& problem, const Cells& cells, int fields,
                     model::Stepper& stepper, const Band& band)
    : problem_(problem),
      stepper_(stepper),
      band_(band),
      fields_(fields),
      adjoint_fields_(equation_of(problem).info().adjoint_fields()),
      route_(
          cells, cells.owned(), [&](Index cell) { return stepper.offset(cell); }, problem.sleeps),
      strides_(problem.sleeps ? Strides() : Strides::of(cells.owned())) {}

void Snapshots::hold_to(int round, std::uint64_t hash) const {
  if (hashes_.find(round).value_or(hash) != hash) {
    throw halo::Unsound(fmt::format("the state before round {} is not what it first was", round));
  }
}

std::uint64_t Snapshots::hash(int round) {
  std::uint64_t hash = 0;
  for (int f = 0; f < fields_; ++f) {
    hash += route_.hash(stepper_.values(Vector::state, f), mix(f), state_at(round)).hash;
  }
  return hash;
}

void Snapshots::check(int round) {
  if (hashes_.find(round)) hold_to(round, hash(round));
}

Snapshots::Copy Snapshots::read(Vector vector, const halo::Selection& tiles) {
  const int fields = fields_of(vector);
  const std::size_t size = route_.size(tiles);
  const auto [room, values] = Bytes::allocate<double>(size * fields);
  std::uint64_t hash = 0;
  for (int f = 0; f < fields; ++f) {
    hash += route_.read(stepper_.values(vector, f), values + f * size, mix(f), tiles).hash;
  }
  return {room, {values, size * fields}, hash};
}

std::uint64_t Snapshots::write(Vector vector, const halo::Selection& tiles, const Bytes& from) {
  const int fields = fields_of(vector);
  const std::size_t size = route_.size(tiles);
  const auto [room, values] = Bytes::allocate<double>(size * fields);
  decode_field(from, {values, size * fields}, strides_);
  std::uint64_t hash = 0;
  for (int f = 0; f < fields; ++f) {
    hash += route_.write(stepper_.values(vector, f), values + f * size, mix(f), tiles).hash;
  }
  return hash;
}

Bytes Snapshots::read_state(int round) {
  const Copy state = read(Vector::state, state_at(round));
  hold_to(round, state.hash);
  return encode_field(state.values, strides_);
}

void Snapshots::write_state(int round, const Bytes& from) {
  hold_to(round, write(Vector::state, state_at(round), from));
}

bool Snapshots::state_is_finite() {
  const Copy state = read(Vector::state, band_.awake_at(problem_.steps - 1));
  return std::ranges::all_of(state.values, [](double x) { return std::isfinite(x); });
}

Bytes Snapshots::read_adjoint(int round) {
  const Copy adjoint = read(Vector::adjoint, adjoint_at(round));
  return encode_field(adjoint.values, strides_);
}

void Snapshots::write_adjoint(int round, const Bytes& from) {
  write(Vector::adjoint, adjoint_at(round), from);
}

}  // namespace adhex::sweep
