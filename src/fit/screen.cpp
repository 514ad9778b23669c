#include "fit/screen.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "fit/oddness.hpp"

namespace adhex::fit {
namespace {

using model::Residual;
using Residuals = std::vector<Residual>;

/// A clump of wrong annotations is found from its rim inwards, a layer in each round.
constexpr int most_rounds = 6;

/// Points, parted into those that are kept and the others.
struct Comparison {
  Residuals kept;
  std::vector<Neighbours> neighbours;  ///< Of those that are kept, or empty if they are too few.
  std::vector<std::pair<Residual, double>> odd;  ///< Each with its oddness.

  Comparison(Residuals points, bool rejects, const std::optional<Point>& spacing,
             bool of_repolarisation)
      : kept(std::move(points)) {
    for (int round = 0; kept.size() >= fewest_screened; ++round) {
      std::vector<Point> positions(kept.size());
      std::ranges::transform(kept, positions.begin(), &Residual::position);
      neighbours = nearest_neighbours(positions, spacing);
      if (!rejects || round == most_rounds) return;
      if (!reject(oddness(kept, neighbours, round == 0, of_repolarisation))) return;
    }
    neighbours.clear();
  }

  /// Whether any point went.
  bool reject(const std::vector<double>& oddness) {
    if (std::ranges::none_of(oddness, [](double one) { return one > 1; })) return false;
    Residuals left;
    for (std::size_t i = 0; i < kept.size(); ++i) {
      if (oddness[i] > 1) {
        odd.emplace_back(kept[i], oddness[i]);
      } else {
        left.push_back(kept[i]);
      }
    }
    kept = std::move(left);
    return true;
  }

  /// The mean residual of a kept point's neighbours.
  std::optional<double> around(std::size_t i) const {
    if (neighbours.empty()) return std::nullopt;
    double sum = 0;
    double weight = 0;
    for (const std::uint32_t other : neighbours[i]) {
      sum += kept[other].weight * kept[other].value();
      weight += kept[other].weight;
    }
    return sum / weight;
  }
};

}  // namespace

bool gathers(const model::Problem& problem, const model::Beat& beat) {
  if (!beat.recording) return beat.observation == model::Observation::electrodes;
  return beat.recording->points <= std::max<std::size_t>(16384 / problem.beats.size(), 2048);
}

std::size_t most_set_aside(const model::Problem& problem) { return 32768 / problem.beats.size(); }

// A point that no front reached has no residual to compare. A held-out one that differs from its
// neighbours may lie on a scar which the fit has missed, and its score must show that.
void Screening::screen(Residuals points, bool rejects, const std::optional<Point>& spacing) {
  std::erase_if(points, takes_no_part);
  if (!spacing) model::join_pixels(points);
  for (const Residual& point : points) {
    if (!point.reached) measure(point, std::nullopt);
  }
  std::erase_if(points, [](const Residual& point) { return !point.reached; });
  const Comparison fitted(std::move(points), rejects, spacing, of_repolarisation_);
  for (const auto& [point, oddness] : fitted.odd) suspect(point, oddness);
  for (std::size_t i = 0; i < fitted.kept.size(); ++i) measure(fitted.kept[i], fitted.around(i));
  if (!fitted.neighbours.empty()) measure_sizes(fitted.kept);
  keep_oddest();
}

void Screening::gather(Residuals points) {
  model::join_pixels(points);
  gathered_.insert(gathered_.end(), points.begin(), points.end());
}

void Screening::suspect(const Residual& point, double oddness) {
  oddest_.push_back({oddness, point.point});
  ++suspects_;
}

void Screening::measure(const Residual& point, std::optional<double> around) {
  const double weight = point.weight;
  const double r = point.value();
  const auto add = [&](Sum sum, double value) { sums_[sum].add(weight * value); };
  sums_[count].add(1);
  add(w, 1);
  add(ww, weight);
  add(wr, r);
  add(wrr, r * r);
  add(wt, point.recorded);
  add(wtt, point.recorded * point.recorded);
  if (!around) return;
  add(near_w, 1);
  add(near_wr, r);
  add(near_wm, *around);
  add(near_wrr, r * r);
  add(near_wrm, r * *around);
}

void Screening::measure_sizes(std::span<const Residual> points) {
  double sum = 0;
  double weight = 0;
  for (const Residual& point : points) {
    sum += point.weight * point.value();
    weight += point.weight;
  }
  for (const Residual& point : points) {
    const double z = std::sqrt(point.weight) * (point.value() - sum / weight);
    sums_[sized].add(1);
    sums_[size].add(std::abs(z));
    sums_[size_square].add(z * z);
  }
}

void Screening::add_waveform_value(const model::TraceValue& value, model::Output kind) {
  ExactSum* const own = &sums_[kind == model::Output::traces ? of_traces : of_signals];
  const auto [values, stretch, squares, products] = std::tie(own[0], own[1], own[2], own[3]);
  values.add(1);
  stretch.add(value.stretch * value.stretch);
  if (!value.residual_before) return;
  const double before = *value.residual_before;
  const double now = value.residual;
  squares.add((before * before + now * now) / 2);
  products.add(before * now);
}

void Screening::keep_oddest() {
  if (oddest_.size() <= most_) return;
  std::ranges::sort(oddest_, std::greater(), [](const Suspect& one) { return one.fields(); });
  oddest_.resize(most_);
}

void Screening::add(const Screening& other) {
  most_ = std::max(most_, other.most_);
  of_repolarisation_ = of_repolarisation_ || other.of_repolarisation_;
  gathered_.insert(gathered_.end(), other.gathered_.begin(), other.gathered_.end());
  oddest_.insert(oddest_.end(), other.oddest_.begin(), other.oddest_.end());
  keep_oddest();
  suspects_ += other.suspects_;
  for (std::size_t i = 0; i < sums; ++i) sums_[i].add(other.sums_[i]);
}

std::vector<std::uint64_t> Screening::set_aside() const {
  std::vector<std::uint64_t> points;
  for (const Suspect& one : oddest_) points.push_back(one.point);
  std::ranges::sort(points);
  points.erase(std::unique(points.begin(), points.end()), points.end());
  return points;
}

Findings Screening::findings(double shift) const {
  const auto sum = [this](Sum which) { return sums_[which].value(); };
  const auto shifted = [&](Sum product, Sum left, Sum right, Sum weight) {
    return sum(product) + shift * (sum(left) + sum(right) + shift * sum(weight));
  };
  Findings found{.set_aside = set_aside(), .suspects = suspects_, .count = sum(count)};
  const auto of_waveforms = [&](std::size_t first) {
    const double squares = sums_[first + 2].value();
    WaveformFindings own{sums_[first].value(), sums_[first + 1].value()};
    if (squares > 0) own.correlation = sums_[first + 3].value() / squares;
    return own;
  };
  std::tie(found.trace_values, found.trace_stretch, found.trace_correlation) =
      of_waveforms(of_traces).fields();
  found.signals = of_waveforms(of_signals);
  if (sum(ww) == 0) return found;
  found.points = sum(w) * sum(w) / sum(ww);
  found.rms = std::sqrt(std::max(shifted(wrr, wr, wr, w) / sum(w), 0.0));
  found.spread = std::sqrt(std::max(sum(wtt) - sum(wt) * sum(wt) / sum(w), 0.0) / sum(w));
  if (const double square = shifted(near_wrr, near_wr, near_wr, near_w); square > 0) {
    found.correlation = shifted(near_wrm, near_wr, near_wm, near_w) / square;
  }
  if (sum(size) > 0) {
    found.unevenness = std::sqrt(2 / std::numbers::pi * sum(sized) * sum(size_square)) / sum(size);
  }
  return found;
}

}  // namespace adhex::fit
