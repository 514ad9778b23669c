// The reference's signals: the leads' values from K v, and the transpose of that.
#pragma once

#include "model/reference/simulation.hpp"

namespace adhex::model::reference {

/// It has no leads if the problem has no signals.
class Electrodes {
 public:
  /// `cells` own the whole grid.
  Electrodes(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs);

  /// Reads the Mesh's product with the voltage before `step`.
  void read(int step, const Values& product);
  /// The loss's derivative by that product, from its derivative by the signals. Empty if it is 0.
  Values by_product(int step, const Values& by_signal) const;

  const Values& signals() const { return signals_; }

 private:
  int stride_ = 1;
  std::size_t samples_ = 0;
  std::vector<Values> leads_;  ///< What each cell's product is multiplied by.
  Values signals_;
};

}  // namespace adhex::model::reference
