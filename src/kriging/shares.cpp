#include "kriging/shares.hpp"

#include <algorithm>

#include "model/numbers/math.hpp"

namespace adhex::kriging {

Eigen::Vector3d shares_for(const Eigen::MatrixX3d& errors, const Eigen::Vector3d& usual) {
  constexpr int steps = 16;
  constexpr double prior_strength = 4;
  const Eigen::Matrix3d products = errors.transpose() * errors;
  std::vector<std::pair<double, Eigen::Vector3d>> blends;
  double least = INFINITY;
  for (int first = 0; first <= steps; ++first) {
    for (int second = 0; first + second <= steps; ++second) {
      const Eigen::Vector3d shares = Eigen::Vector3d(first, second, steps - first - second) / steps;
      if ((usual.array() == 0 && shares.array() > 0).any()) continue;
      const double square = std::max(shares.dot(products * shares), 1e-200);
      const double cost = 0.5 * static_cast<double>(errors.rows()) * model::log(square) +
                          prior_strength * (shares - usual).squaredNorm();
      blends.emplace_back(cost, shares);
      least = std::min(least, cost);
    }
  }
  Eigen::Vector3d sum = Eigen::Vector3d::Zero();
  for (const auto& [cost, shares] : blends) sum += model::exp(least - cost) * shares;
  return sum / sum.sum();
}

}  // namespace adhex::kriging
