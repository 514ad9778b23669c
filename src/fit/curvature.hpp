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

  /// Makes `evaluation` the newest. `record` has the sums of its Record. The step to it is `spoilt`
  /// if the misfit itself changed on the way, and then says nothing of the curvature.
  void add(int evaluation, std::span<const double> record, bool spoilt = false);
  /// Keeps only the newest evaluation.
  void forget();

  /// `values` is the number of cells times that of unknowns. Where no pair has curvature, D is 1
  /// over `first_curvature`.
  Memory memory(double values, double first_curvature = 1) const;

  /// The quasi-Newton step, from the sums of Products. Where no pair has curvature, it is the step
  /// down the slope that would take a linear loss from `loss` to 0.
  Direction direction(std::span<const double> products, double loss) const;

  /// The same step in two halves, for another first estimate than D. The first gives by_y, to which
  /// that estimate is applied. The second takes each y's product with the outcome, and gives by_s.
  Direction unwind(std::span<const double> products) const;
  Values rewind(std::span<const double> products, const Values& outcome) const;

 private:
  std::vector<std::size_t> curved(const std::vector<Values>& sy) const;

  struct Pair {
    double sy = 0;
    double ss = 0;
    double yy = 0;
    bool spoilt = false;
    ADHEX_FIELDS(sy, ss, yy, spoilt)
  };

  std::vector<int> evaluations_;
  std::vector<Pair> pairs_;

 public:
  ADHEX_FIELDS(evaluations_, pairs_)
};

}  // namespace adhex::fit
