// Where an epoch's nodes run the blocks of a fit's coarse grid, and with how long a tape. Nothing
// here changes a bit of the result.
#pragma once

#include "protocol/assignment.hpp"
#include "schedule/choose_shape.hpp"
#include "sweep/ops.hpp"

namespace adhex::driver {

struct CoarsePlan {
  /// `survey` has the sums of a SurveyCoarse, and `fine` is the shape of an exact gradient,
  /// within these `budgets` of the nodes.
  CoarsePlan(const Assignment& assignment, std::span<const ExactSum> survey,
             const schedule::Shape& fine, std::span<const schedule::Budget> budgets);

  /// Whether no bit has flipped in `problem`.
  bool has_its_problem() const;

  model::Problem problem;
  std::uint64_t problem_fingerprint = 0;
  /// For each coarse block, one of the first team's. They lie evenly over the nodes.
  sweep::Hosts hosts;
  /// Even if no tile sleeps, its tape takes at most half of each node's budget.
  schedule::Shape dense_shape;
  /// Its tape holds the whole run, so it recomputes nothing.
  schedule::Shape whole_shape;
};

}  // namespace adhex::driver
