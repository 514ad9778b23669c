// Copies of a stepper's owned cells, in the one layout that is stored: field by field, in C order.
// Every state that passes through here is held to the hash that it had when it was first seen.
#pragma once

#include <map>
#include <span>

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

  /// The state is that before `round`. These throw halo::Unsound if it is not as it first was.
  void check(int round);
  void read_state(int round, std::span<double> into);
  void write_state(int round, std::span<const double> from);

  bool state_is_finite();

  Values read_adjoint();
  void write_adjoint(std::span<const double> from);

  /// Checkpoints in memory.
  void set_slots(std::size_t count) { slots_.resize(count); }
  void store(int round, std::size_t slot);
  void restore(int round, std::size_t slot) { write_state(round, slots_.at(slot).span()); }

  Hashes& hashes() { return hashes_; }

 private:
  std::uint64_t read(model::Vector vector, std::span<double> into);
  std::uint64_t write(model::Vector vector, std::span<const double> from);
  void hold_to(int round, std::uint64_t hash);

  model::Stepper& stepper_;
  int fields_;
  halo::Route route_;
  std::vector<Pages> slots_;
  Hashes hashes_;
};

}  // namespace adhex::sweep
