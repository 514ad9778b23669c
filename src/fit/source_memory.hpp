// The sources' part of L-BFGS. Their numbers are few, so the optimiser holds them itself, and adds
// their products to those that the blocks sum for the fields. See memory.hpp.
#pragma once

#include <map>
#include <span>

#include "fit/field_op.hpp"

namespace adhex::fit {

using SourceRanges = std::span<const SourceRange>;

/// Whether a bound keeps a number from going down its slope.
bool holds(const SourceRange& range, double number, double slope);

class SourceMemory {
 public:
  /// Keeps an evaluation, and adds to the sums of its Record. `previous` may be itself.
  void record(int evaluation, int previous, Values numbers, Values slopes, std::span<double> sums);
  void keep_only(const std::vector<int>& evaluations);
  const Values& numbers(int evaluation) const { return iterates_.at(evaluation).numbers; }

  /// Adds to the sums of Products, and to those of StepProducts for a step along `by_y`.
  void add_products(SourceRanges ranges, const Memory& memory, std::span<double> sums) const;
  void add_step_products(SourceRanges ranges, const Memory& memory, const Values& by_y,
                         std::span<double> sums) const;

  /// As a Move. `shift` is empty, or has a change for each number.
  Values moved(SourceRanges ranges, const Memory& memory, const Direction& direction,
               const Values& shift, double length) const;

 private:
  struct Iterate {
    Values numbers;
    Values slopes;
    ADHEX_FIELDS(numbers, slopes)
  };
  struct Pairs;
  Pairs pairs_of(std::size_t number, const SourceRange& range, const Memory& memory) const;

  std::map<int, Iterate> iterates_;

 public:
  ADHEX_FIELDS(iterates_)
};

}  // namespace adhex::fit
