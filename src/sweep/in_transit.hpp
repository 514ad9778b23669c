// Vectors on their way between a block's registers and its stepper. They wait for the neighbours'
// ghosts, so they have a running parity, which they take over from where they came from. As with a
// register, it is checked after their last use.
#pragma once

#include "grid/cells.hpp"
#include "model/guarded.hpp"

namespace adhex::sweep {

inline Parity parity_of_values(const Values& values) {
  return parity_of(std::as_bytes(std::span(values)));
}

struct InTransit {
  Fields padded;
  Parity parity = 0;

  /// Throws halo::Corrupted unless they have their parity.
  void check() const {
    model::Guarded all{"padded vectors", parity};
    for (const auto& [name, values] : padded) all.add(values);
    all.check();
  }
};

}  // namespace adhex::sweep
