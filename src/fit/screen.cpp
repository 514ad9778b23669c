#include "fit/screen.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

#include "fit/oddness.hpp"

namespace adhex::fit {
namespace {

using model::Residual;
using Residuals = std::vector<Residual>;

/// A clump of wrong annotations is found from its rim inwards, a layer in each round.
constexpr int most_rounds = 6;

/// A point is a stray if its neighbours reach this many times as far as is usual in its tile. At a
/// full tile's corner, they reach twice as far.
constexpr double stray_reach = 2.5;

std::vector<Neighbours> neighbours_among(const Residuals& points,
                                         const std::optional<Point>& spacing = {}) {
  if (points.size() < fewest_screened) return {};
  std::vector<Point> positions(points.size());
  std::ranges::transform(points, positions.begin(), &Residual::position);
  return nearest_neighbours(positions, spacing);
}

/// The median distance to the farthest neighbour, of some of the points.
double usual_reach(const Residuals& points, const std::vector<Neighbours>& neighbours) {
  constexpr std::size_t sampled = 255;
  std::vector<double> reaches;
  for (std::size_t i = 0; i < points.size(); i += points.size() / sampled + 1)
    reaches.push_back(reach_of(points[i], points, neighbours[i]));
  const auto usual = reaches.begin() + std::ssize(reaches) / 2;
  std::ranges::nth_element(reaches, usual);
  return *usual;
}

}  // namespace

/// Points, parted into those that are kept and the others.
struct Screening::Comparison {
  Residuals kept;
  std::vector<Neighbours> neighbours;  ///< Of those that are kept, or empty if they are too few.
  std::vector<std::pair<Residual, double>> odd;  ///< Each with its oddness.

  void reject_odd(const std::optional<Point>& spacing, bool of_repolarisation) {
    for (int round = 0; round < most_rounds && !neighbours.empty(); ++round) {
      if (!reject(oddness(kept, neighbours, round == 0, of_repolarisation))) return;
      neighbours = neighbours_among(kept, spacing);
    }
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
    return mean_residual(kept, neighbours[i]);
  }
};

bool gathers(const model::Problem& problem, const model::Beat& beat) {
  if (!beat.recording) return beat.observation == model::Observation::electrodes;
  return beat.recording->points <= std::max<std::size_t>(16384 / problem.beats.size(), 2048);
}

std::size_t most_set_aside(const model::Problem& problem) { return 32768 / problem.beats.size(); }

// A point that no front reached has no residual to compare. A held-out one that differs from its
// neighbours may lie on a scar which the fit has missed, and its score must show that.
void Screening::keep_comparable(Residuals& points) {
  for (const Residual& point : points) {
    if (point.reached || takes_no_part(point)) continue;
    measure(point, std::nullopt);
    sums_[unreached_w].add(point.weight);
    sums_[unreached_wt].add(point.weight * point.recorded);
    sums_[unreached_wtt].add(point.weight * point.recorded * point.recorded);
  }
  std::erase_if(points, is_incomparable);
}

template <class IsOwn>
void Screening::take(const Comparison& compared, IsOwn is_own) {
  for (const auto& [point, oddness] : compared.odd) {
    if (is_own(point.point)) suspect(point, oddness);
  }
  Residuals own;
  std::vector<double> around;
  for (std::size_t i = 0; i < compared.kept.size(); ++i) {
    if (!is_own(compared.kept[i].point)) continue;
    const std::optional<double> mean = compared.around(i);
    measure(own.emplace_back(compared.kept[i]), mean);
    if (mean) around.push_back(*mean);
  }
  keep_oddest();
  if (around.empty()) return;
  measure_sizes(own);
  if (of_repolarisation_) return;  // It has no front.
  unexplained_.add(Patches::among(own, around, usual_reach(compared.kept, compared.neighbours)),
                   most_patches());
}

void Screening::screen(Residuals points, bool rejects) {
  std::erase_if(points, takes_no_part);
  model::join_pixels(points);
  keep_comparable(points);
  Comparison compared{in_company(points, std::exchange(company_, {}))};
  compared.neighbours = neighbours_among(compared.kept);
  if (rejects) compared.reject_odd({}, of_repolarisation_);
  take(compared, [&](std::uint64_t point) {
    return std::ranges::binary_search(points, point, {}, &Residual::point);
  });
}

void Screening::screen_tile(Residuals points, bool rejects, const std::optional<Point>& spacing) {
  keep_comparable(points);
  std::vector<Neighbours> neighbours = neighbours_among(points, spacing);
  if (neighbours.empty()) return gather(std::move(points));
  std::vector<double> reaches(points.size());
  for (std::size_t i = 0; i < points.size(); ++i)
    reaches[i] = reach_of(points[i], points, neighbours[i]);
  std::vector<double> sorted = reaches;
  const auto usual = sorted.begin() + std::ssize(sorted) / 2;
  std::ranges::nth_element(sorted, usual);
  sums_[tiled].add(static_cast<double>(points.size()));
  sums_[tiled_reach].add(static_cast<double>(points.size()) * *usual);

  std::set<std::uint64_t> strays;
  for (std::size_t i = 0; i < points.size(); ++i) {
    if (reaches[i] > stray_reach * *usual) strays.insert(gathered_.emplace_back(points[i]).point);
  }
  Comparison compared{std::move(points), std::move(neighbours)};
  if (rejects) compared.reject_odd(spacing, of_repolarisation_);
  take(compared, [&](std::uint64_t point) { return !strays.contains(point); });
}

Vicinity Screening::lacking(double searched, const Grid& grid) const {
  constexpr double widening = 3;
  const double diagonal = std::sqrt(squared_gap(grid.position({}), grid.position(grid.shape)));
  if (sums_[tiled].value() == 0 || searched >= diagonal) return {.radius = diagonal};
  const double usual = sums_[tiled_reach].value() / sums_[tiled].value();
  Vicinity vicinity{.radius =
                        widening * std::max({searched, usual, std::ranges::min(grid.spacing)})};
  Residuals strays = gathered_;
  model::join_pixels(strays);
  const Residuals all = in_company(strays, company_);
  const std::vector<Neighbours> neighbours = neighbours_among(all);
  for (std::size_t i = 0; i < strays.size(); ++i) {
    if (neighbours.empty() || reach_of(all[i], all, neighbours[i]) >= searched)
      vicinity.places.push_back(all[i].position);
  }
  return vicinity;
}

void Screening::add_company(std::span<const Residual> points) {
  company_.insert(company_.end(), points.begin(), points.end());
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
    const double plain = point.value() - sum / weight;
    const double z = std::sqrt(point.weight) * plain;
    sums_[plain_size].add(std::abs(plain));
    sums_[plain_size_square].add(plain * plain);
    sums_[sized].add(1);
    sums_[size].add(std::abs(z));
    sums_[size_square].add(z * z);
  }
}

void Screening::add_waveform_value(const model::TraceValue& value, model::Output kind) {
  ExactSum* const own = &sums_[kind == model::Output::traces ? of_traces : of_signals];
  own[value.held_out ? held_out_values : values].add(1);
  if (!value.held_out) own[stretch].add(value.stretch * value.stretch);
  if (!value.residual_before) return;
  const auto mean_square = [](double one, double other) { return (one * one + other * other) / 2; };
  own[value.held_out ? held_out_squares : raw_squares].add(
      mean_square(value.raw_before, value.raw));
  if (value.held_out) return;
  own[raw_products].add(value.raw_before * value.raw);
  own[squares].add(mean_square(*value.residual_before, value.residual));
  own[products].add(*value.residual_before * value.residual);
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
  add_company(other.company_);
  oddest_.insert(oddest_.end(), other.oddest_.begin(), other.oddest_.end());
  keep_oddest();
  suspects_ += other.suspects_;
  unexplained_.add(other.unexplained_, most_patches());
  for (std::size_t i = 0; i < sums; ++i) sums_[i].add(other.sums_[i]);
}

PointList Findings::left_out() const {
  PointList points = set_aside;
  if (has_unlisted) points.push_back(all_suspects);
  return points;
}

bool Findings::leaves_out(const Residual& point) const {
  return std::ranges::binary_search(set_aside, point.point) ||
         (has_unlisted && !is_incomparable(point) && std::abs(point.value()) > most_by_noise * rms);
}

PointList Screening::set_aside() const {
  PointList points;
  for (const Suspect& one : oddest_) points.push_back(one.point);
  std::ranges::sort(points);
  points.erase(std::unique(points.begin(), points.end()), points.end());
  return points;
}

Findings Screening::findings(double shift, double end) const {
  const auto sum = [this](Sum which) { return sums_[which].value(); };
  const auto shifted = [&](Sum product, Sum left, Sum right, Sum weight) {
    return sum(product) + shift * (sum(left) + sum(right) + shift * sum(weight));
  };
  Findings found{.set_aside = set_aside(),
                 .suspects = suspects_,
                 .count = sum(count),
                 .unexplained = unexplained_,
                 .has_unlisted = suspects_ > most_};
  if (const double weight = sum(unreached_w); weight > 0) {
    found.unreached_by = std::sqrt(
        std::max((sum(unreached_wtt) - 2 * end * sum(unreached_wt)) / weight + end * end, 0.0));
  }
  const auto of_waveforms = [&](std::size_t first, RawWaveforms& raw) {
    const auto of = [&](WaveformSum which) { return sums_[first + which].value(); };
    WaveformFindings own{of(values), of(stretch)};
    if (of(squares) > 0) own.correlation = of(products) / of(squares);
    if (of(raw_squares) == 0) return own;
    raw.correlation = of(raw_products) / of(raw_squares);
    if (of(held_out_values) > 0) {
      raw.held_out_ratio =
          std::sqrt(of(held_out_squares) / of(held_out_values) * of(values) / of(raw_squares));
    }
    return own;
  };
  std::tie(found.trace_values, found.trace_stretch, found.trace_correlation) =
      of_waveforms(of_traces, found.raw_traces).fields();
  found.signals = of_waveforms(of_signals, found.raw_signals);
  if (sum(ww) == 0) return found;
  found.points = sum(w) * sum(w) / sum(ww);
  found.rms = std::sqrt(std::max(shifted(wrr, wr, wr, w) / sum(w), 0.0));
  found.spread = std::sqrt(std::max(sum(wtt) - sum(wt) * sum(wt) / sum(w), 0.0) / sum(w));
  if (const double square = shifted(near_wrr, near_wr, near_wr, near_w); square > 0) {
    found.correlation = shifted(near_wrm, near_wr, near_wm, near_w) / square;
  }
  const auto unevenness = [&](Sum sizes, Sum squared) {
    return std::sqrt(2 / std::numbers::pi * sum(sized) * sum(squared)) / sum(sizes);
  };
  if (sum(size) > 0) {
    found.unevenness =
        std::min(unevenness(size, size_square), unevenness(plain_size, plain_size_square));
  }
  return found;
}

}  // namespace adhex::fit
