// The ops that check a result. Most are for `verify` alone.
#include <cmath>

#include "model/parameter_names.hpp"
#include "model/sources.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

ExactSum dot(const Values& left, const Values& right) {
  ExactSum sum;
  for (std::size_t i = 0; i < left.size(); ++i) sum.add_product(left[i], right[i]);
  return sum;
}

/// A value in [-1, 1) for each simulated cell of `box`.
Values noise(const Cells& cells, const Box& box, std::uint64_t seed) {
  Values values;
  cells.for_each(box, [&](Index cell, std::size_t) {
    values.push_back(seeded_uniform(seed, cells.grid().global_index(cell)));
  });
  return values;
}

Values small_integers(Values values) {
  for (double& value : values) value = std::floor(value * 100);
  return values;
}

}  // namespace

Routine Block::run(const Direct& /*op*/) {
  Names names;
  for (const model::Parameter& parameter : problem_->parameters) {
    if (parameter.differentiate) names.push_back(parameter.name);
  }
  for (int beat = 0; beat < std::ssize(problem_->beats); ++beat)
    std::ranges::move(differentiated_states(*problem_, beat), std::back_inserter(names));
  for (const std::string& name : names) {
    Values direction = noise(*cells_, cells_->owned(), Digest::key(name));
    const Values& values = get(name);
    const std::string of_gradient = model::gradient_name(name);
    const Values* gradient = registers_.contains(of_gradient) ? &get(of_gradient) : nullptr;
    for (std::size_t i = 0; i < direction.size(); ++i) {
      // Uphill, so that gradient times direction does not cancel.
      const bool falls = gradient != nullptr && (*gradient)[i] < 0;
      // A share of the value would leave a 0 where it is, and only stretch a fibre along an axis.
      const bool absolute = values[i] == 0 || model::is_fibre(name);
      direction[i] =
          (falls ? -1 : 1) * (absolute ? 1 : std::abs(values[i])) * (0.75 + direction[i] / 4);
    }
    registers_[direction_name(name)] = std::move(direction);
  }
  co_return;
}

Routine Block::run(const Tangent& op) {
  begin_beat(op.pass);
  InTransit direction;
  for (const model::Parameter& parameter : problem_->parameters) {
    if (!parameter.differentiate) continue;
    co_await pad(parameter.name, get(direction_name(parameter.name)), direction);
  }
  const std::string of_sources = direction_name(model::sources_name);
  if (registers_.contains(of_sources))
    direction.parity ^= parity_of_values(direction.padded[model::sources_name] = get(of_sources));
  Values change;
  co_await passes_->tangent(op.pass, direction, change);
  put(op.into, std::move(change), false);
}

Routine Block::run(const Dot& op) {
  totals_.sums.push_back(dot(get(op.left), get(op.right)));
  co_return;
}

Routine Block::run(const Copy& op) {
  put(op.into, get(op.from), false);
  co_return;
}

Routine Block::run(const Compare& op) {
  const Values& left = get(op.left);
  const Values& right = get(op.right);
  std::array<ExactSum, 3> squares;
  std::array<double, 3> largest{};
  for (std::size_t i = 0; i < left.size(); ++i) {
    const double a = std::isnan(left[i]) ? 0 : left[i];
    const double b = std::isnan(right[i]) ? 0 : right[i];
    const std::array values{a, b, a - b};
    for (std::size_t part = 0; part < values.size(); ++part) {
      squares[part].add_product(values[part], values[part]);
      largest[part] = std::max(largest[part], std::abs(values[part]));
    }
  }
  add_sums(squares);
  totals_.maxima.insert(totals_.maxima.end(), largest.begin(), largest.end());
  co_return;
}

Routine Block::run(const Gauge& op) {
  const Values& values = get(op.name);
  const Values* factors = op.by.empty() ? nullptr : &get(op.by);
  ExactSum sum;
  double largest = 0;
  double least = INFINITY;
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double term = std::abs(values[i] * (factors != nullptr ? (*factors)[i] : 1));
    if (!std::isfinite(term)) continue;
    sum.add(term);
    largest = std::max(largest, term);
    if (term > 0) least = std::min(least, term);
  }
  totals_.sums.push_back(sum);
  totals_.maxima.insert(totals_.maxima.end(), {largest, 1 / least});
  co_return;
}

Routine Block::run(const SortArrivals& op) {
  model::Arrivals arrivals(*problem_, *cells_, get(model::activation_name(passes_->beat())));
  outputs_->time_loss().add_points(outputs_->times(), op.offset, arrivals);
  totals_.sums.pad_to(op.first_sum);
  add_sums(arrivals.sums());
  co_return;
}

Routine Block::run(const TestExchange& op) {
  Values x = noise(*cells_, cells_->owned(), 1);
  if (op.integers) x = small_integers(std::move(x));
  Values filled = cells_->pad(x);
  co_await ghosts_->fill("x", filled);
  Values y = op.integers ? small_integers(noise(*cells_, cells_->padded(), 2 + info_.id)) : filled;
  totals_.sums.push_back(dot(filled, y));
  co_await ghosts_->scatter_add("y", y);
  totals_.sums.push_back(dot(x, cells_->unpad(y)));
}

}  // namespace adhex::sweep
