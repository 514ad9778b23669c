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
  /// They have the engine's bits: near a fit, a signal's last bit is over 1e-12 of the residual.
  Values signals() const;

  /// The loss's derivative by the electrodes' sums, from its derivative by the signals.
  Values by_sums(const Values& by_signal) const;
  /// And from that, its derivative by the product. Empty if it is 0.
  Values by_product(int step, const Values& by_sums) const;

 private:
  const Problem& problem_;
  int stride_ = 1;
  std::size_t samples_ = 0;
  std::vector<Values> fields_;  ///< Each electrode's lead field.
  Values sums_;                 ///< By electrode and sample.
};

}  // namespace adhex::model::reference
