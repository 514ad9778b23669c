#include "model/block_state.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace adhex::model {

BlockState::BlockState(const EquationInfo& equation, const Cells& cells, halo::Layout layout)
    : equation_(equation), cells_(cells), layout_(std::move(layout)) {}

int BlockState::fields(Vector vector) const {
  return vector == Vector::adjoint ? equation_.adjoint_fields()
                                   : static_cast<int>(equation_.states.size());
}

double* BlockState::values(Vector vector, int field) const {
  const Arrays& arrays = vectors_[static_cast<int>(vector)];
  ADHEX_CHECK(!arrays.starts.empty() && field < fields(vector));
  return arrays.starts[field];
}

halo::Field BlockState::field(Vector vector, int number) {
  const int errors = number + fields(Vector::state);  // Only a wide adjoint has so many.
  return halo::Field(values(vector, number),
                     errors < exchanged_fields(vector) ? values(vector, errors) : nullptr,
                     &parity(vector));
}

void BlockState::append_to(halo::Payload& payload, Vector vector) {
  for (int f = 0; f < exchanged_fields(vector); ++f) {
    const auto& state = equation_.states[f % fields(Vector::state)];
    payload.arrays.push_back(
        {field(vector, f), state.coupled, vector == Vector::state ? state.initial : 0});
  }
}

std::uint64_t BlockState::hash(Vector vector, const halo::Route& route,
                               const halo::Selection& tiles) {
  std::uint64_t hash = 0;
  for (int f = 0; f < fields(vector); ++f) hash += field(vector, f).hash(route, tiles, mix(f)).hash;
  return hash;
}

std::uint64_t BlockState::pack(Vector vector, const halo::Route& route,
                               const halo::Selection& tiles, std::span<double> values) {
  const std::size_t size = route.size(tiles);
  ADHEX_CHECK(values.size() == size * fields(vector));
  std::uint64_t hash = 0;
  for (int f = 0; f < fields(vector); ++f)
    hash += field(vector, f).pack(route, tiles, mix(f), values.data() + f * size).hash;
  return hash;
}

std::uint64_t BlockState::unpack(Vector vector, const halo::Route& route,
                                 const halo::Selection& tiles, std::span<const double> values) {
  const std::size_t size = route.size(tiles);
  ADHEX_CHECK(values.size() == size * fields(vector));
  std::uint64_t hash = 0;
  for (int f = 0; f < fields(vector); ++f)
    hash += field(vector, f).unpack(route, tiles, mix(f), values.data() + f * size).hash;
  return hash;
}

void BlockState::read(Vector vector, int number, const halo::Route& route,
                      std::span<double> values) {
  ADHEX_CHECK(values.size() == route.size());
  field(vector, number).pack(route, {}, 0, values.data());
}

void BlockState::write(Vector vector, int number, const halo::Route& route,
                       std::span<const double> values) {
  ADHEX_CHECK(values.size() == route.size());
  field(vector, number).unpack(route, {}, 0, values.data());
}

// Within a tile, a run along z is contiguous in the arrays of a stepper whose tiles sleep.
void BlockState::fill(const Box& box, std::span<const double> state) {
  Parity changes = 0;
  for (int f = 0; f < std::ssize(state); ++f) {
    double* array = values(Vector::state, f);
    cells_.for_each_run(box, [&](const CellRun& run) {
      for (double& value : std::span(array + layout_(run.first), run.count))
        replace(value, state[f], changes);
    });
  }
  parity(Vector::state) ^= changes;
}

double BlockState::get(Vector vector, int field, Index cell) const {
  return values(vector, field)[layout_(cell)];
}

void BlockState::set(Vector vector, int field, Index cell, double value) {
  replace(values(vector, field)[layout_(cell)], value, parity(vector));
}

void BlockState::place(Vector vector, std::span<double* const> arrays, std::size_t length) {
  ADHEX_CHECK(std::ssize(arrays) >= fields(vector));
  Arrays& placed = vectors_[static_cast<int>(vector)];
  placed.starts.assign(arrays.begin(), arrays.end());
  placed.length = length;
}

Guarded BlockState::guarded(Vector vector) const {
  static constexpr std::array names{"state", "tangent", "adjoint"};
  const Arrays& arrays = vectors_[static_cast<int>(vector)];
  Guarded guarded{names[static_cast<int>(vector)], arrays.parity};
  for (const double* start : arrays.starts) guarded.add(std::span(start, arrays.length));
  return guarded;
}

}  // namespace adhex::model
