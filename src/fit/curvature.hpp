// The scalar side of L-BFGS. The two-loop recursion runs on the coefficients of the direction, from
// the vectors' products with each other, so that it needs one sum across the blocks in all.
#pragma once

#include <span>
#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

/// What the last accepted steps say about the loss's curvature.
class Curvature {
 public:
  static constexpr int most_pairs = 10;

  /// Oldest first.
  const std::vector<int>& evaluations() const { return evaluations_; }

  /// Makes `evaluation` the newest. `record` has the sums of its Record.
  void add(int evaluation, std::span<const double> record);
  /// Keeps only the newest evaluation.
  void forget();

  /// `values` is the number of cells times that of unknowns.
  Memory memory(double values) const;

  /// The quasi-Newton step, from the sums of Products. Where no pair has curvature, it is the step
  /// down the slope that would take a linear loss from `loss` to 0.
  Direction direction(std::span<const double> products, double loss) const;

 private:
  struct Pair {
    double sy = 0;
    double ss = 0;
    double yy = 0;
    ADHEX_FIELDS(sy, ss, yy)
  };

  std::vector<int> evaluations_;
  std::vector<Pair> pairs_;

 public:
  ADHEX_FIELDS(evaluations_, pairs_)
};

}  // namespace adhex::fit
