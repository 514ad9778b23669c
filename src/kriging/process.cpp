#include "kriging/process.hpp"

#include <Eigen/Cholesky>

#include <algorithm>
#include <cmath>
#include <functional>

namespace adhex::kriging {
namespace {

constexpr int sample_size = 48;
constexpr double least_gain = 0.05;  ///< In the logarithm of the likelihood.

using Cost = std::function<double(const Vector& at, Vector& gradient)>;

/// By BFGS from 0, in steps that move no parameter by more than 1.
void minimise(const Cost& cost, int most_evaluations, Vector& at) {
  const Matrix identity = Matrix::Identity(at.size(), at.size());
  Vector gradient;
  double least = cost(at, gradient);
  Matrix inverse = identity;
  double reach = 0.3;
  bool is_scaled = false;
  for (int evaluation = 1; evaluation < most_evaluations && std::isfinite(least); ++evaluation) {
    Vector step = -inverse * gradient;
    if (is_scaled && -step.dot(gradient) < least_gain) break;
    step *= std::min(1.0, reach / (step.cwiseAbs().maxCoeff() + 1e-300));
    Vector next;
    const double found = cost(at + step, next);
    const Vector change = next - gradient;
    if (const double curvature = step.dot(change); std::isfinite(found) && curvature > 1e-12) {
      if (!std::exchange(is_scaled, true))
        inverse *= std::min(1.0, 4 * curvature / change.squaredNorm());
      const Matrix turn = identity - step * change.transpose() / curvature;
      inverse = turn * inverse * turn.transpose() + step * step.transpose() / curvature;
    }
    if (!(found < least)) {
      reach = step.cwiseAbs().maxCoeff() / 3;
      continue;
    }
    reach = std::min(1.0, 2 * reach);
    at += step;
    least = found;
    gradient = next;
  }
}

}  // namespace

Process::Process(std::vector<Term> terms, const Places& places, Matrix values)
    : covariance_(std::move(terms)), places_(places), values_(std::move(values)) {}

void Process::learn(const std::vector<Rows>& samples, int tries) {
  std::vector<std::pair<Places, Vector>> data;
  for (const Rows& rows : samples) data.emplace_back(places_[rows], values_(rows, 0));
  Vector best = Vector::Zero(covariance_.parameter_count());
  minimise(
      [&](const Vector& at, Vector& gradient) {
        covariance_.set(at);
        gradient = at;
        double cost = 0.5 * at.squaredNorm();
        for (const auto& [places, values] : data)
          cost += covariance_.misfit(places, values, gradient);
        return cost;
      },
      tries, best);
  covariance_.set(best);
}

Estimates Process::predict(const Rows& from, const Places& known, const Places& wanted,
                           bool with_variances) const {
  Matrix matrix = covariance_.among(known);
  Eigen::LLT<Matrix> factor(matrix);
  for (double more = 1e-10; factor.info() != Eigen::Success && more < 1; more *= 100) {
    matrix.diagonal() *= 1 + more;  // Rounding has undone it.
    factor.compute(matrix);
  }
  Matrix cross = covariance_.between(known, wanted);
  Estimates found{cross.transpose() * factor.solve(Matrix(values_(from, Eigen::all)))};
  if (!with_variances) return found;
  factor.matrixL().solveInPlace(cross);
  found.variances =
      (covariance_.variances(wanted) - cross.colwise().squaredNorm().transpose()).cwiseMax(0);
  return found;
}

std::vector<Rows> samples_of(const Cloud& cloud, int most) {
  if (cloud.size() <= most_taken_whole) return {cloud.nearest(cloud[0], cloud.size())};
  const int count = std::min(most, (cloud.size() + sample_size - 1) / sample_size + 1);
  std::vector<Rows> samples;
  std::vector<double> gaps(std::min(cloud.size(), 256), INFINITY);
  int centre = 0;
  for (int sample = 0; sample < count; ++sample) {
    samples.push_back(cloud.around(cloud[centre], sample_size * 2 / 3, 16));
    for (int point = 0; point < std::ssize(gaps); ++point)
      gaps[point] = std::min(gaps[point], cloud.gap(cloud[centre], point));
    centre = static_cast<int>(std::ranges::max_element(gaps) - gaps.begin());
  }
  return samples;
}

}  // namespace adhex::kriging
