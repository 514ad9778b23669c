// Coded copies of a block's owned cells, in the one layout that is stored: field by field, along
// a halo::Route, without the tiles that sleep. Every state that passes through here is held to the
// hash that it had in the forward pass.
#pragma once

#include "sweep/band.hpp"
#include "sweep/field_codec.hpp"
#include "sweep/state_hashes.hpp"

namespace adhex::sweep {

class Snapshots {
 public:
  Snapshots(const model::Problem& problem, const Cells& cells, model::BlockState& state,
            const Band& band);

  /// The state is that before `round`. The forward pass notes its hash, and the others throw
  /// halo::Unsound if it is not as it was then.
  void note_hash(int round) { hashes_.note(round, hash(round)); }
  void check(int round);
  Bytes read_state(int round);
  /// In the forward pass: note_hash() and read_state() in one.
  Bytes read_first_state(int round);
  void write_state(int round, const Bytes& from);

  /// These go with the state of the same round.
  Bytes read_tangent(int round);
  void write_tangent(int round, const Bytes& from);

  /// After the last step.
  bool state_is_finite();

  /// Once `round` has been reversed.
  Bytes read_adjoint(int round);
  void write_adjoint(int round, const Bytes& from);

  /// Of a state with every tile awake, before it is coded.
  std::uint64_t dense_bytes() const {
    return route_.size() * state_.fields(model::Vector::state) * sizeof(double);
  }

  const halo::Route& route() const { return route_; }
  StateHashes& hashes() { return hashes_; }

 private:
  struct Copy {
    Bytes room;
    std::span<const double> values;
    std::uint64_t hash;
  };

  halo::Selection state_at(int round) const {
    return band_.carried_to(round * problem_.round_steps);
  }
  halo::Selection adjoint_at(int round) const {
    return band_.awake_at(round * problem_.round_steps - 1);
  }
  std::uint64_t hash(int round);
  Copy read(model::Vector vector, const halo::Selection& tiles);
  std::uint64_t write(model::Vector vector, const halo::Selection& tiles, const Bytes& from);
  void hold_to(int round, std::uint64_t hash) const;

  const model::Problem& problem_;
  model::BlockState& state_;
  const Band& band_;
  halo::Route route_;
  Strides strides_;
  StateHashes hashes_;
};

}  // namespace adhex::sweep
