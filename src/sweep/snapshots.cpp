#include "sweep/snapshots.hpp"

#include <algorithm>
#include <cmath>

#include "base/planted.hpp"
#include "halo/unsound.hpp"

namespace adhex::sweep {

using model::Vector;

Snapshots::Snapshots(const model::Problem& problem, const Cells& cells, model::BlockState& state,
                     const Band& band)
    : problem_(problem),
      state_(state),
      band_(band),
      route_(cells, cells.owned(), state.layout(), problem.sleeps),
      strides_(problem.sleeps ? Strides() : Strides::of(cells.owned())) {}

void Snapshots::hold_to(int round, std::uint64_t hash) const {
  if (hashes_.find(round).value_or(hash) != hash && !planted("flips-go-unnoticed")) {
    throw halo::Unsound(fmt::format("the state before round {} is not what it first was", round));
  }
}

std::uint64_t Snapshots::hash(int round) {
  return state_.hash(Vector::state, route_, state_at(round));
}

void Snapshots::check(int round) {
  if (hashes_.find(round)) hold_to(round, hash(round));
}

Snapshots::Copy Snapshots::read(Vector vector, const halo::Selection& tiles) {
  const std::size_t size = route_.size(tiles) * state_.fields(vector);
  const auto [room, values] = Bytes::allocate<double>(size);
  return {room, {values, size}, state_.pack(vector, route_, tiles, {values, size})};
}

std::uint64_t Snapshots::write(Vector vector, const halo::Selection& tiles, const Bytes& from) {
  const std::size_t size = route_.size(tiles) * state_.fields(vector);
  const auto [room, values] = Bytes::allocate<double>(size);
  decode_field(from, {values, size}, strides_);
  return state_.unpack(vector, route_, tiles, {values, size});
}

Bytes Snapshots::read_state(int round) {
  const Copy state = read(Vector::state, state_at(round));
  hold_to(round, state.hash);
  return encode_field(state.values, strides_);
}

Bytes Snapshots::read_first_state(int round) {
  const Copy state = read(Vector::state, state_at(round));
  hashes_.note(round, state.hash);
  return encode_field(state.values, strides_);
}

void Snapshots::write_state(int round, const Bytes& from) {
  hold_to(round, write(Vector::state, state_at(round), from));
}

Bytes Snapshots::read_tangent(int round) {
  const Copy tangent = read(Vector::tangent, state_at(round));
  return encode_field(tangent.values, strides_);
}

void Snapshots::write_tangent(int round, const Bytes& from) {
  write(Vector::tangent, state_at(round), from);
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
