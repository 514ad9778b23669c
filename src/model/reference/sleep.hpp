// The reference's side of the band: one block, which follows the same rule as the engine's.
#pragma once

#include "model/band/rule.hpp"
#include "model/reference/simulation.hpp"

namespace adhex::model::reference {

class Sleep {
 public:
  /// For a problem that sleeps. `problem` and `cells`, which own the whole grid, must outlive it.
  Sleep(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs);

  BandRule& rule() { return rule_; }

  /// Call it before each step of the forward pass.
  void look(int step, const State& state);
  /// Call it after the last step.
  void finish(const State& state) { rule_.finish(departure_of(state)); }
  /// `cell` is a place in an owned vector.
  void note_crossing(std::size_t cell, int step);

 private:
  Departure departure_of(const State& state) const;

  const Cells& cells_;
  BandRule rule_;
  std::vector<std::uint32_t> places_;  ///< Each simulated cell's place in the grid.
};

}  // namespace adhex::model::reference
