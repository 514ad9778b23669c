#include "fit/curvature.hpp"

#include <cmath>

namespace adhex::fit {
namespace {

/// The share of the mean that Memory's floors are. It keeps D near its mean in a cell about which
/// the pairs say little.
constexpr double floor_share = 0.1;

using Matrix = std::vector<Values>;

/// Takes `rows` rows of an upper triangle off the front of `sums`, and mirrors them.
Matrix take_triangle(std::span<const double>& sums, std::size_t rows, std::size_t size) {
  Matrix matrix(size, Values(size));
  for (std::size_t i = 0; i < rows; ++i) {
    for (std::size_t j = i; j < size; ++j) matrix[i][j] = matrix[j][i] = sums[j - i];
    sums = sums.subspan(size - i);
  }
  return matrix;
}

/// The sum of row[j] factors[j] for first <= j < end.
double partial_dot(const Values& row, const Values& factors, std::size_t first, std::size_t end) {
  double sum = 0;
  for (std::size_t j = first; j < end; ++j) sum += row[j] * factors[j];
  return sum;
}

}  // namespace

void Curvature::add(int evaluation, std::span<const double> record, bool spoilt) {
  if (!evaluations_.empty()) {
    pairs_.push_back({record[Record::sy], record[Record::ss], record[Record::yy], spoilt});
  }
  evaluations_.push_back(evaluation);
  if (std::ssize(pairs_) > most_pairs) {
    pairs_.erase(pairs_.begin());
    evaluations_.erase(evaluations_.begin());
  }
}

void Curvature::forget() {
  evaluations_ = {evaluations_.back()};
  pairs_.clear();
}

Memory Curvature::memory(double values, double first_curvature) const {
  Memory memory{evaluations_, {}, 0, 0};
  for (const Pair& pair : pairs_) {
    const double weight = pair.sy > 0 && !pair.spoilt ? 1 / pair.sy : 0;
    memory.weights.push_back(weight);
    memory.s_floor += floor_share * weight * pair.ss / values;
    memory.y_floor += floor_share * weight * pair.yy / values;
  }
  if (memory.s_floor == 0 || memory.y_floor == 0) {
    memory.s_floor = 1;
    memory.y_floor = first_curvature * first_curvature;
  }
  return memory;
}

std::vector<std::size_t> Curvature::curved(const Matrix& sy) const {
  std::vector<std::size_t> curved;
  for (std::size_t i = 0; i < pairs_.size(); ++i) {
    if (sy[i][i] > 0 && !pairs_[i].spoilt) curved.push_back(i);
  }
  return curved;
}

Direction Curvature::unwind(std::span<const double> products) const {
  const std::size_t count = pairs_.size();
  const Matrix sy = take_triangle(products, count, count + 1);
  const std::vector<std::size_t> used = curved(sy);
  Direction step{Values(count), Values(count + 1)};
  step.by_y[count] = -1;
  for (const std::size_t i : std::vector(used.rbegin(), used.rend())) {
    step.by_s[i] = partial_dot(sy[i], step.by_y, i + 1, count + 1) / sy[i][i];
    step.by_y[i] = -step.by_s[i];
  }
  return step;
}

Values Curvature::rewind(std::span<const double> products, const Values& outcome) const {
  Values by_s = unwind(products).by_s;
  const Matrix sy = take_triangle(products, pairs_.size(), pairs_.size() + 1);
  for (const std::size_t i : curved(sy))
    by_s[i] -= (outcome[i] + partial_dot(sy[i], by_s, 0, i)) / sy[i][i];
  return by_s;
}

Direction Curvature::direction(std::span<const double> products, double loss) const {
  const std::size_t count = pairs_.size();
  std::span<const double> rest = products;
  const Matrix sy = take_triangle(rest, count, count + 1);
  const Matrix ydy = take_triangle(rest, count + 1, count + 1);
  const std::vector<std::size_t> used = curved(sy);
  const std::size_t newest = used.empty() ? count : used.back();
  const double scale = (used.empty() ? std::abs(loss) : sy[newest][newest]) / ydy[newest][newest];
  Direction step = unwind(products);
  for (double& factor : step.by_y) factor *= scale;
  Values outcome;
  for (const Values& row : ydy) outcome.push_back(partial_dot(row, step.by_y, 0, count + 1));
  step.by_s = rewind(products, outcome);
  return step;
}

}  // namespace adhex::fit
