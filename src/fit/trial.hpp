// An evaluation, with what the sums that followed it say. The Search judges it.
#pragma once

#include <span>

#include "fit/objective.hpp"
#include "fit/whole.hpp"

namespace adhex::fit {

struct Trial {
  Evaluated evaluated;
  double penalty = 0;
  double penalty_as_before = 0;  ///< With the weights of the last accepted iteration.
  double weight = 0;
  double on_bound = 0;
  double crossed = 0;                    ///< The share of cells.
  Values record = Values(Record::sums);  ///< The sums of its Records, over all unknowns.
  Whole whole;
  ADHEX_FIELDS(evaluated, penalty, penalty_as_before, weight, on_bound, crossed, record, whole)

  /// With the recordings and the weights of the last accepted iteration.
  double loss_as_before() const {
    return evaluated.misfit_as_before.value_or(evaluated.misfit) + penalty_as_before;
  }

  /// Takes the sum of a Differentiate off the front. `before` is the last accepted iteration's.
  void take_penalty(const Unknown& unknown, const Objective& objective, const Evaluated& before,
                    std::span<const double>& sums);
  /// Takes the sums of a Record off the front, and for fibres those of a SumTorque.
  void take_record(const Unknown& unknown, double cells, std::span<const double>& sums);
  /// For a fit with no recorded times, whose spread would give the shifts their scale.
  void scale_shifts_by_loss(double cells);
};

}  // namespace adhex::fit
