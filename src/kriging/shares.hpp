// How much of each of three predictors a blend should take.
#pragma once

#include "kriging/covariance.hpp"

namespace adhex::kriging {

/// `errors` has a column for each predictor, and a row for each point that was left out. The shares
/// add up to 1. They are the mean of all that could be, each weighted by the likelihood of its
/// errors and by its nearness to `usual`. One whose usual share is 0 gets none.
Eigen::Vector3d shares_for(const Eigen::MatrixX3d& errors, const Eigen::Vector3d& usual);

}  // namespace adhex::kriging
