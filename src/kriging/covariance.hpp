// The covariance of a Gaussian process: a sum of terms, whose sizes and lengths the data set.
//
// No bit depends on the machine, so nothing here may call Eigen's exp or log, which use the C
// library's for the last values of an array.
#pragma once

#include <Eigen/Core>

#include <span>
#include <vector>

namespace adhex::kriging {

using Matrix = Eigen::MatrixXd;
using Vector = Eigen::VectorXd;
using Rows = std::vector<int>;

/// All that a covariance knows of some places, a row for each.
struct Places {
  /// x, y and z, and the simulated time. Among the recorded places, both scatter by about 1.
  Eigen::Matrix<double, Eigen::Dynamic, 4> where;
  Vector noise;   ///< The variance of a recording there, over the usual one.
  Matrix delays;  ///< Each column is the effect of one change of the tissue.

  Eigen::Index size() const { return where.rows(); }
  Places operator[](const Rows& rows) const;
};

/// Its numbers are the centres of log-normal priors.
struct Term {
  enum class Kind : std::uint8_t {
    noise,
    delays,  ///< A random mixture of some columns of Places::delays.
    rough,   ///< These two fall with the distance, much as Matern's of order 1/2 and 3/2 do.
    smooth,
  };
  Kind kind = Kind::noise;
  double size = 1;
  double doubt = 3;  ///< The prior's deviation for the logarithm of the size.
  int first_column = 0;
  int columns = 0;
  double length = 0;
  double duration = 0;   ///< Its length in the simulated time. With 0 it ignores that.
  bool sheared = false;  ///< Whether its length may depend on the direction.
};

/// Its parameters are logarithms and shears, as deviations from the prior in units of its width.
class Covariance {
 public:
  explicit Covariance(std::vector<Term> terms);

  Eigen::Index parameter_count() const { return parameters_.size(); }
  void set(const Vector& parameters);

  /// Of the recordings at `places`, noise included.
  Matrix among(const Places& places) const;
  /// Of recordings that share no noise.
  Matrix between(const Places& rows, const Places& columns) const;
  Vector variances(const Places& places) const;

  /// The negative logarithm of the likelihood of `values`, or infinity if it can't be had. Adds its
  /// derivatives by the parameters to `gradient`.
  double misfit(const Places& places, const Vector& values, Vector& gradient) const;

 private:
  std::span<const double> parameters_of(std::size_t term) const;

  std::vector<Term> terms_;
  std::vector<Eigen::Index> starts_{0};  ///< Of each term's parameters.
  Vector parameters_;
};

}  // namespace adhex::kriging
