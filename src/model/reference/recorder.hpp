// The reference's receivers: their traces from the states, and the transpose of that.
#pragma once

#include "model/reference/simulation.hpp"

namespace adhex::model::reference {

/// 113 bits, for sums that cancel.
using Quad = __float128;

/// A weighted sum of places in a State: a cell's stencil, or a receiver.
using Terms = std::vector<std::pair<std::size_t, double>>;

class Recorder {
 public:
  /// `cells` own the whole grid, and each has the states of `info`.
  Recorder(const Problem& problem, const Beat& beat, const Cells& cells, const EquationInfo& info);

  /// Reads the state before `step`, for a model whose receivers read only simulated cells.
  void read(int step, const State& state);
  /// Adds the loss's derivative by that state, from its derivative by the traces.
  template <class Number>
  void seed(int step, const Values& by_trace, std::vector<Number>& adjoint) const;

  const Values& traces() const { return traces_; }

 private:
  std::size_t steps_;
  std::vector<Terms> receivers_;
  Values traces_;
};

}  // namespace adhex::model::reference
