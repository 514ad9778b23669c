#include "sweep/snapshots.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "halo/exchange.hpp"

namespace adhex::sweep {

using model::Vector;

Snapshots::Snapshots(const Cells& cells, int fields, model::Stepper& stepper)
    : stepper_(stepper),
      fields_(fields),
      route_(cells, cells.owned(), [&](Index cell) { return stepper.offset(cell); }) {}

void Snapshots::hold_to(int round, std::uint64_t hash) const {
  if (const auto first = hashes_.find(round); first != hashes_.end() && first->second != hash) {
    throw halo::Unsound(fmt::format("the state before round {} is not what it first was", round));
  }
}

std::uint64_t Snapshots::hash() {
  std::uint64_t hash = 0;
  for (int f = 0; f < fields_; ++f) {
    hash += route_.hash(stepper_.values(Vector::state, f), mix(f)).hash;
  }
  return hash;
}

void Snapshots::check(int round) {
  if (hashes_.contains(round)) hold_to(round, hash());
}

std::uint64_t Snapshots::read(Vector vector, std::span<double> into) {
  std::uint64_t hash = 0;
  for (int f = 0; f < fields_; ++f) {
    hash += route_.read(stepper_.values(vector, f), &into[f * route_.size()], mix(f)).hash;
  }
  return hash;
}

std::uint64_t Snapshots::write(Vector vector, std::span<const double> from) {
  if (from.size() != size()) throw halo::Unsound("a checkpoint has the wrong size");
  std::uint64_t hash = 0;
  for (int f = 0; f < fields_; ++f) {
    hash += route_.write(stepper_.values(vector, f), &from[f * route_.size()], mix(f)).hash;
  }
  return hash;
}

Bytes Snapshots::read_state(int round) {
  Values state(size());
  hold_to(round, read(Vector::state, state));
  return Bytes::adopt(std::move(state));
}

void Snapshots::write_state(int round, std::span<const double> from) {
  hold_to(round, write(Vector::state, from));
}

bool Snapshots::state_is_finite() {
  Values field(route_.size());
  for (int f = 0; f < fields_; ++f) {
    route_.read(stepper_.values(Vector::state, f), field.data(), 0);
    if (!std::ranges::all_of(field, [](double x) { return std::isfinite(x); })) return false;
  }
  return true;
}

Values Snapshots::read_adjoint() {
  Values values(size());
  read(Vector::adjoint, values);
  return values;
}

void Snapshots::write_adjoint(std::span<const double> from) { write(Vector::adjoint, from); }

void Snapshots::store(int round, std::size_t slot) {
  Slot& into = slots_.at(slot);
  if (into.shared) into = {};
  if (!into.values) into.values = std::make_shared<Pages>(size());
  hold_to(round, read(Vector::state, into.values->span()));
}

Bytes Snapshots::share(std::size_t slot) {
  Slot& from = slots_.at(slot);
  from.shared = true;
  return {from.values, from.values->data(), size() * sizeof(double)};
}

}  // namespace adhex::sweep
