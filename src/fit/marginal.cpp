#include "fit/marginal.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace adhex::fit {
namespace {

/// Beats from nearly one site differ a little in direction, which a large curvature would turn into
/// full trust. So this share of a curvature is not believed to be the field's own. See
/// journal/marginal-trust.md.
constexpr double seeming_share = 0.1;

}  // namespace

Marginals::Marginals(std::span<const int> parts) {
  for (std::size_t field = 0; field < parts.size(); ++field)
    field_of_.insert(field_of_.end(), parts[field], field);
  matrix_.resize(field_of_.size() * field_of_.size());
}

/// Scales each field's rows and columns so that its diagonal adds up to its curvature.
void Marginals::scale(std::span<const double> products, std::span<const double> curvatures) {
  const std::size_t size = field_of_.size();
  const auto square = [&](std::size_t i) { return std::max(products[triangle_place(i, i)], 0.0); };
  Values& factors = work_;
  factors.assign(curvatures.size(), 0);
  for (std::size_t i = 0; i < size; ++i) factors[field_of_[i]] += square(i);
  for (std::size_t field = 0; field < factors.size(); ++field) {
    if (factors[field] > 0)
      factors[field] = std::sqrt(std::max(curvatures[field], 0.0)) / std::sqrt(factors[field]);
  }
  for (std::size_t i = 0; i < size; ++i) {
    for (std::size_t j = 0; j <= i; ++j) {
      // A blur can overshoot.
      const double most = std::sqrt(square(i)) * std::sqrt(square(j));
      matrix_[i * size + j] = matrix_[j * size + i] =
          std::clamp(products[triangle_place(i, j)], -most, most) * factors[field_of_[i]] *
          factors[field_of_[j]];
    }
  }
}

/// Eliminates the other fields' parts, and sums what is left of its own diagonal.
double Marginals::complement_of(std::size_t field) {
  const std::size_t size = field_of_.size();
  work_ = matrix_;
  for (std::size_t other = 0; other < size; ++other) {
    if (field_of_[other] == field) continue;
    const double pivot = 1 + std::max(work_[other * size + other], 0.0);
    for (std::size_t i = 0; i < size; ++i) {
      const double multiple = work_[i * size + other] / pivot;
      for (std::size_t j = 0; j < size && i != other; ++j)
        work_[i * size + j] -= multiple * work_[other * size + j];
    }
  }
  double left = 0;
  for (std::size_t i = 0; i < size; ++i) left += field_of_[i] == field ? work_[i * size + i] : 0;
  return left;
}

void Marginals::reduce(std::span<const double> products, std::span<double> curvatures) {
  for (double& curvature : curvatures) curvature = std::max(curvature, 0.0);
  scale(products, curvatures);
  const double total = std::accumulate(curvatures.begin(), curvatures.end(), 0.0);
  for (std::size_t field = 0; field < curvatures.size(); ++field) {
    const double own = curvatures[field];
    const double if_all_alike = own / (1 + (total - own));
    curvatures[field] = std::max(if_all_alike, complement_of(field) - seeming_share * own);
  }
}

}  // namespace adhex::fit
