// A Gaussian process on recorded values. It learns its covariance from small samples of them, and
// predicts a place from the points around it, so nothing costs more than in proportion to their
// number.
#pragma once

#include "kriging/cloud.hpp"
#include "kriging/covariance.hpp"

namespace adhex::kriging {

struct Estimates {
  Matrix means;      ///< A column for each of the values'.
  Vector variances;  ///< Of a new recording.
};

class Process {
 public:
  /// `places` must outlive it. The values have a mean of about 0, and scatter by at most about 1.
  Process(std::vector<Term> terms, const Places& places, Matrix values);

  /// Takes the covariance that is likeliest, given the first column's values in each of these
  /// samples.
  /// It tries at most so many.
  void learn(const std::vector<Rows>& samples, int tries);

  /// `known` has those rows of its places. The variances take most of the time.
  Estimates predict(const Rows& from, const Places& known, const Places& wanted,
                    bool with_variances) const;

 private:
  Covariance covariance_;
  const Places& places_;
  Matrix values_;
};

/// So few points are never cut into samples or neighbourhoods.
inline constexpr int most_taken_whole = 104;

/// All points if they are few. Otherwise at most so many small samples, whose middles lie far
/// apart.
std::vector<Rows> samples_of(const Cloud& cloud, int most);

}  // namespace adhex::kriging
