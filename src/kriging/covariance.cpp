#include "kriging/covariance.hpp"

#include <Eigen/Cholesky>

#include <cmath>

#include "model/numbers/math.hpp"

namespace adhex::kriging {
namespace {

using Kind = Term::Kind;
using Table = Eigen::ArrayXXd;
using Where = decltype(Places::where);

constexpr double offset_variance = 4;  ///< Of a constant that all places share.
constexpr double least_noise = 1e-8;   ///< A variance that keeps every matrix definite.
constexpr double length_doubt = 1.5;
constexpr double shear_doubt = 0.3;
constexpr double most_deviations = 5;

/// A term's parameters, in this order. The last six are the upper triangle of its shear.
enum Slot : std::uint8_t { of_size, of_length, of_duration, of_shear, slots = 9 };

bool falls(const Term& term) { return term.kind == Kind::rough || term.kind == Kind::smooth; }

int count_parameters(const Term& term) {
  if (!falls(term)) return 1;
  return term.sheared ? slots : of_shear;
}

/// A term with its parameters.
class Part {
 public:
  Part(const Term& term, std::span<const double> parameters)
      : term_(term), size_(term.size * model::exp(term.doubt * parameters[of_size])) {
    if (!falls(term)) return;
    scales_.head<3>().fill(model::exp(-length_doubt * parameters[of_length]) / term.length);
    if (term.duration > 0)
      scales_[3] = model::exp(-length_doubt * parameters[of_duration]) / term.duration;
    for_each_shear([&](int row, int column, int slot) {
      const double shear = shear_doubt * parameters[slot];
      shear_(row, column) = row == column ? model::exp(shear) : shear;
    });
  }

  Vector variances(const Places& places) const {
    if (term_.kind == Kind::noise) return size_ * size_ * places.noise;
    if (term_.kind == Kind::delays) return size_ * size_ * delays(places).rowwise().squaredNorm();
    return Vector::Constant(places.size(), size_ * size_);
  }

  /// Adds all but noise to `sum`. With `keeps`, pull_back() may follow.
  void add(const Places& rows, const Places& columns, Matrix& sum, bool keeps = false) {
    if (term_.kind == Kind::noise) return;
    if (term_.kind == Kind::delays) {
      own_.noalias() = size_ * size_ * delays(rows) * delays(columns).transpose();
    } else {
      fill_falling(rows, columns, keeps);
    }
    sum += own_;
  }

  /// Adds the derivatives of the sum of `weights` times the covariance, which is symmetric.
  void pull_back(const Places& places, const Matrix& weights, double* gradient) const {
    if (term_.kind == Kind::noise) {
      gradient[of_size] += 2 * term_.doubt * weights.diagonal().dot(variances(places));
      return;
    }
    gradient[of_size] += 2 * term_.doubt * weights.cwiseProduct(own_).sum();
    if (!falls(term_)) return;

    const Matrix pull = weights.cwiseProduct(slopes_);
    const Where scaled = places.where * scales_.asDiagonal();
    const Where moved = scaled * shear_.transpose();
    const Where force = 2 * (pull.colwise().sum().asDiagonal() * moved - pull * moved);
    const Eigen::Matrix4d by_shear = force.transpose() * scaled;
    const Eigen::Vector4d by_scale = by_shear.cwiseProduct(shear_).colwise().sum();
    gradient[of_length] -= length_doubt * by_scale.head<3>().sum();
    gradient[of_duration] -= length_doubt * by_scale[3];
    for_each_shear([&](int row, int column, int slot) {
      gradient[slot] +=
          shear_doubt * by_shear(row, column) * (row == column ? shear_(row, row) : 1);
    });
  }

 private:
  template <class Visit>
  void for_each_shear(const Visit& visit) const {
    int slot = of_shear;
    for (int row = 0; row < 3 && term_.sheared; ++row) {
      for (int column = row; column < 3; ++column) visit(row, column, slot++);
    }
  }

  Eigen::Ref<const Matrix> delays(const Places& places) const {
    return places.delays.middleCols(term_.first_column, term_.columns);
  }

  /// Matern's functions have exp(-r) where these have u^8, with u = 1 / (1 + r / 8). That makes
  /// them mixtures of Matern's over the length, and so covariances too, at a fifth of the cost.
  void fill_falling(const Places& rows, const Places& columns, bool keeps) {
    const Eigen::Matrix4d metric = scales_.asDiagonal() * shear_.transpose();
    const Eigen::Array<double, Eigen::Dynamic, 4> from = rows.where * metric;
    const Where to = columns.where * metric;
    own_.resize(rows.size(), columns.size());
    if (keeps) slopes_.resizeLike(own_);
    Eigen::ArrayXd r;
    Eigen::ArrayXd u;
    Eigen::ArrayXd decay;
    for (Eigen::Index j = 0; j < columns.size(); ++j) {
      const auto gap = [&](int axis) { return (from.col(axis) - to(j, axis)).square(); };
      r = (gap(0) + gap(1) + gap(2) + gap(3)).sqrt();
      u = (1 + 0.125 * r).inverse();
      decay = size_ * size_ * u.square().square().square();
      if (term_.kind == Kind::rough) {
        own_.col(j) = decay;
        if (keeps) slopes_.col(j) = -decay * u * r / (r.square() + 1e-12);
      } else {
        own_.col(j) = decay * (1 + r * u);
        if (keeps) slopes_.col(j) = -1.125 * decay * u.square();
      }
    }
  }

  const Term& term_;
  double size_;
  Eigen::Vector4d scales_ = Eigen::Vector4d::Zero();
  Eigen::Matrix4d shear_ = Eigen::Matrix4d::Identity();
  Matrix own_;
  Matrix slopes_;  ///< The derivatives of `own_` by the distance, over the distance.
};

}  // namespace

Places Places::operator[](const Rows& rows) const {
  return {where(rows, Eigen::all), noise(rows), delays(rows, Eigen::all)};
}

Covariance::Covariance(std::vector<Term> terms) : terms_(std::move(terms)) {
  for (const Term& term : terms_) starts_.push_back(starts_.back() + count_parameters(term));
  parameters_.setZero(starts_.back());
}

void Covariance::set(const Vector& parameters) {
  parameters_ = parameters.cwiseMax(-most_deviations).cwiseMin(most_deviations);
}

std::span<const double> Covariance::parameters_of(std::size_t term) const {
  return {parameters_.data() + starts_[term], parameters_.data() + starts_[term + 1]};
}

Matrix Covariance::between(const Places& rows, const Places& columns) const {
  Matrix sum = Matrix::Constant(rows.size(), columns.size(), offset_variance);
  for (std::size_t i = 0; i < terms_.size(); ++i)
    Part(terms_[i], parameters_of(i)).add(rows, columns, sum);
  return sum;
}

Vector Covariance::variances(const Places& places) const {
  Vector sum = Vector::Constant(places.size(), offset_variance + least_noise);
  for (std::size_t i = 0; i < terms_.size(); ++i)
    sum += Part(terms_[i], parameters_of(i)).variances(places);
  return sum * (1 + 1e-12);
}

Matrix Covariance::among(const Places& places) const {
  Matrix matrix = between(places, places);
  matrix.diagonal() = variances(places);
  return matrix;
}

double Covariance::misfit(const Places& places, const Vector& values, Vector& gradient) const {
  const Eigen::Index count = places.size();
  Matrix matrix = Matrix::Constant(count, count, offset_variance);
  std::vector<Part> parts;
  for (std::size_t i = 0; i < terms_.size(); ++i)
    parts.emplace_back(terms_[i], parameters_of(i)).add(places, places, matrix, true);
  matrix.diagonal() = variances(places);
  const Eigen::LLT<Matrix> factor(matrix);
  if (factor.info() != Eigen::Success) return INFINITY;
  const Vector solved = factor.solve(values);
  const Matrix root = factor.matrixL().solve(Matrix::Identity(count, count));
  const Matrix weights =
      0.5 * (root.transpose().triangularView<Eigen::Upper>() * root - solved * solved.transpose());
  for (std::size_t i = 0; i < parts.size(); ++i)
    parts[i].pull_back(places, weights, gradient.data() + starts_[i]);
  double misfit = 0.5 * values.dot(solved);
  for (const double pivot : factor.matrixLLT().diagonal()) misfit += model::log(pivot);
  return misfit;
}

}  // namespace adhex::kriging
