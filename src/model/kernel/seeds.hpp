// A round's seeds of crossings. The wavefront adds each between the step that finishes its cell's
// adjoint and the step that reads it. They are sorted by step and cell, so a slice's lie together,
// and each thread finds its own.
#pragma once

#include "model/equation.hpp"
#include "model/kernel/rates.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

class Seeds {
 public:
  /// All must outlive it. Seeds that are no owned cell's are left out.
  Seeds(const Rows& rows, const Rates& rates, double* adjoint, Round round,
        std::span<const Sample> seeds);

  /// Adds those of the voltage before `step` of the round, in some rows of one plane. Returns the
  /// change of the adjoint's parity.
  Parity add(int step, int x, Range rows) const;

 private:
  const Rows& rows_;
  const Rates& rates_;
  double* adjoint_;
  int first_step_;
  std::span<const Sample> seeds_;
};

}  // namespace adhex::model
