// A round's seeds of crossings. The wavefront adds each between the step that finishes its cell's
// adjoint and the step that reads it. They are sorted by step and cell, so a slice's lie together,
// and each thread finds its own.
#pragma once

#include "model/equation.hpp"
#include "model/kernel/links.hpp"

namespace adhex::model {

class Seeds {
 public:
  /// All must outlive it. Seeds that are no owned cell's are left out.
  Seeds(const Rows& rows, const Rates& rates, const Lists& stored, double* adjoint, Round round,
        std::span<const Sample> seeds);

  /// Adds those of the voltage before `step` of the round, in some rows of one plane. Returns the
  /// change of the adjoint's parity.
  Parity add(int step, int x, Range rows) const;
  /// After the last add(). Throws halo::Corrupted if a bit has flipped in its own table.
  void check() const;

 private:
  /// Those of a plane that crossed in this step of the round.
  std::span<const Sample> of(int step, int x) const;
  Parity add(std::span<const Sample> seeds, double Sample::*value, int x, Range rows) const;

  const Rows& rows_;
  const Rates& rates_;
  const Lists& stored_;
  double* adjoint_;
  Box owned_;
  std::span<const Sample> seeds_;
  std::vector<std::uint32_t>
      starts_;  ///< For each step: each owned plane's first seed, and the end.
  Parity parity_ = 0;
};

}  // namespace adhex::model
