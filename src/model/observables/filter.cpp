#include "model/observables/filter.hpp"

#include <sleef.h>

#include <numbers>
#include <numeric>
#include <ranges>
#include <vector>

namespace adhex::model {
namespace {

double sine(double angle) { return Sleef_cinz_sind1_u10purec(angle); }

/// The frequency that the bilinear transform takes to this cutoff.
double warped(double cutoff, double interval) {
  return Sleef_cinz_tand1_u10purec(std::numbers::pi / 2 * cutoff / highest_frequency(interval));
}

bool has_low_pass(const Filter& filter, double interval) {
  return filter.low_pass > 0 && filter.low_pass < highest_frequency(interval);
}

/// y[j] = b0 x[j] + b1 x[j - 1] + b2 x[j - 2] - a1 y[j - 1] - a2 y[j - 2]
struct Biquad {
  double b0, b1, b2, a1, a2;

  void run_from_zero(auto&& row) const {
    double next = 0;
    double after_next = 0;
    for (double& value : row) {
      const double given = value;
      value = b0 * given + next;
      next = b1 * given + after_next - a1 * value;
      after_next = b2 * given - a2 * value;
    }
  }
};

/// One pass of a filter, in the direction of the rows that it is given.
class Cascade {
 public:
  Cascade(const Filter& filter, double interval) : passes_level_(filter.high_pass == 0) {
    if (has_low_pass(filter, interval)) add(filter.order, warped(filter.low_pass, interval), true);
    if (filter.high_pass > 0) add(filter.order, warped(filter.high_pass, interval), false);
  }

  bool is_empty() const { return stages_.empty(); }

  void apply(auto row) const {
    const double level = row.front();
    for (double& value : row) value -= level;
    for (const Biquad& stage : stages_) stage.run_from_zero(row);
    if (!passes_level_) return;
    for (double& value : row) value += level;
  }

  /// The transpose of apply(). That of a convolution is the same convolution, run backwards.
  void gather(auto row) const {
    const auto sum = [&] { return std::accumulate(row.begin(), row.end(), 0.0); };
    const double of_level = passes_level_ ? sum() : 0;
    for (const Biquad& stage : stages_) stage.run_from_zero(row | std::views::reverse);
    row.front() += of_level - sum();
  }

 private:
  void add(int order, double k, bool is_low) {
    const double sign = is_low ? 1 : -1;
    for (int pair = 0; pair < order / 2; ++pair) {
      const double damping = 2 * k * sine(std::numbers::pi * (2 * pair + 1) / (2 * order));
      const double a0 = 1 + damping + k * k;
      const double b0 = (is_low ? k * k : 1) / a0;
      stages_.push_back({b0, 2 * sign * b0, b0, 2 * (k * k - 1) / a0, (1 - damping + k * k) / a0});
    }
    if (order % 2 == 0) return;
    const double b0 = (is_low ? k : 1) / (1 + k);
    stages_.push_back({b0, sign * b0, 0, (k - 1) / (1 + k), 0});
  }

  std::vector<Biquad> stages_;
  bool passes_level_;
};

}  // namespace

void filter_rows(std::span<double> rows, std::size_t columns, double interval,
                 const Filter& filter) {
  const Cascade cascade(filter, interval);
  for (std::size_t first = 0; first < rows.size() && !cascade.is_empty(); first += columns) {
    const std::span row = rows.subspan(first, columns);
    cascade.apply(row);
    if (!filter.is_causal) cascade.apply(row | std::views::reverse);
  }
}

void gather_filtered_rows(std::span<double> rows, std::size_t columns, double interval,
                          const Filter& filter) {
  const Cascade cascade(filter, interval);
  for (std::size_t first = 0; first < rows.size() && !cascade.is_empty(); first += columns) {
    const std::span row = rows.subspan(first, columns);
    if (!filter.is_causal) cascade.gather(row | std::views::reverse);
    cascade.gather(row);
  }
}

double lag_of(const Filter& filter, double interval) {
  if (!filter.is_causal || !has_low_pass(filter, interval)) return 0;
  return 1 / (2 * warped(filter.low_pass, interval) * sine(std::numbers::pi / (2 * filter.order)));
}

}  // namespace adhex::model
