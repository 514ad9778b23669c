// Copies of a stepper's owned cells, in the one layout that is stored: field by field, in C order.
// Every state that passes through here is held to the hash that it had when it was first seen.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "base/bytes.hpp"
#include "base/pages.hpp"
#include "halo/route.hpp"
#include "model/equation.hpp"

namespace adhex::sweep {

class Snapshots {
 public:
  using Hashes = std::map<int, std::uint64_t>;

  Snapshots(const Cells& cells, int fields, model::Stepper& stepper);

  /// Doubles in one snapshot.
  std::size_t size() const { return route_.size() * fields_; }

  /// The state is that before `round`. The forward pass notes its hash, and the others throw
  /// halo::Unsound if it is not as it was then.
  void note_hash(int round) { hashes_[round] = hash(); }
  void check(int round);
  Bytes read_state(int round);
  void write_state(int round, std::span<const double> from);

  bool state_is_finite();

  Values read_adjoint();
  void write_adjoint(std::span<const double> from);

  /// Checkpoints in memory.
  void set_slots(std::size_t count) { slots_.resize(count); }
  void store(int round, std::size_t slot);
  void restore(int round, std::size_t slot) { write_state(round, slots_.at(slot).values->span()); }
  /// The slot's bytes, with no copy. The next store() there takes new memory.
  Bytes share(std::size_t slot);
  bool is_shared(std::size_t slot) const { return slots_.at(slot).shared; }

  Hashes& hashes() { return hashes_; }

 private:
  struct Slot {
    std::shared_ptr<Pages> values;
    bool shared = false;
  };

  std::uint64_t hash();
  std::uint64_t read(model::Vector vector, std::span<double> into);
  std::uint64_t write(model::Vector vector, std::span<const double> from);
  void hold_to(int round, std::uint64_t hash) const;

  model::Stepper& stepper_;
  int fields_;
  halo::Route route_;
  std::vector<Slot> slots_;
  Hashes hashes_;
};

}  // namespace adhex::sweep
