#include "fit/sampler.hpp"

#include <algorithm>
#include <cmath>

#include "fit/fibre.hpp"
#include "fit/objective.hpp"
#include "fit/registers.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/intervals.md.

/// The detail's Texture::length lies between these shares of the tissue's radius.
constexpr double shortest_detail = 0.15;
constexpr double longest_detail = 0.35;
/// The detail's deviation is this times the fitted field's, plus the next in tissue with no trust.
constexpr double gain_on_seen = 3.5;
constexpr double unseen_detail = 0.22;
/// The tangent of half the angle by which fitted fibres are turned, as a whole and in each place,
/// with no trust. It is a third of that with all.
constexpr double unseen_twist = 0.13;
/// A fit that explains nothing leaves a field's level this much in doubt.
constexpr double unexplained_level = 0.3;
/// A pattern in the residuals of these shares of the recording explains nothing.
constexpr double telling_in_times = 0.15;
constexpr double telling_in_waveforms = 0.15;
constexpr double correlation_of_noise = 1.25;  ///< Over the root of the number of points.
/// A member has a quarter of the fit's iterations, but this many if the fit has them.
constexpr int enough_iterations = 40;
/// A site moves by up to this share of its radius along each axis, which keeps it in the tissue.
constexpr double jitter_of_place = 0.5;
constexpr double jitter_of_start = 3;  ///< ms

double in_pattern(double rms, std::optional<double> correlation, double count) {
  const double by_chance = correlation_of_noise / std::sqrt(std::max(count, 1.0));
  return rms * std::sqrt(std::max(correlation.value_or(0) - by_chance, 0.0));
}

std::string found_name(const Unknown& unknown) { return "found." + unknown.name; }

}  // namespace

// Times are what a prediction is mostly about, so waveforms count only where there are none.
double unexplained_share(const BeatOutcome& beat) {
  if (!beat.findings) return 0;
  const Findings& found = *beat.findings;
  double share = 0;
  if (found.points > 0 && found.spread > 0) {
    share = in_pattern(found.rms, found.correlation, found.points) / found.spread + beat.unreached;
    share /= telling_in_times;
  } else {
    share = std::max(
        in_pattern(beat.signal_rms.value_or(0), found.signal_correlation(), found.signals.values),
        in_pattern(beat.trace_rms.value_or(0), found.trace_correlation, found.trace_values));
    share /= telling_in_waveforms;
  }
  return std::min(share, 1.0);
}

// The last iterations of a long search only sharpen the fields, which hardly moves a prediction.
void settle_member(int member, std::span<const Iteration> of_fit, Settings& settings) {
  // Its recordings have twice the noise, which must not make it smoother than the fit.
  if (settings.timed_beats > 0 && !settings.noise && !of_fit.empty())
    settings.noise = std::max(of_fit.back().evaluated.rms, least_noise);
  settings.iterations =
      std::clamp(settings.iterations / 4, std::min(settings.iterations, enough_iterations),
                 settings.iterations);
  const std::vector<Values>& rivals = settings.rival_sources;
  for (std::size_t i = 0; i < settings.sources.size(); ++i) {
    SourceRange& range = settings.sources[i];
    // Sites that were found in signals may lie far elsewhere. One that never starts is put at
    // the run's end by its bounds.
    if (!rivals.empty()) range.first = rivals[member % rivals.size()][i];
    const std::size_t which = i % model::source_numbers;
    const double radius = settings.sources[i - which + model::source_radius].first;
    const double most = which < model::source_start    ? jitter_of_place * radius
                        : which == model::source_start ? jitter_of_start
                                                       : 0;
    const double moved = range.first + most * seeded_uniform(Digest::key("sites") + member, i);
    range.first = std::clamp(moved, range.bounds[0], range.bounds[1]);
  }
}

void Sampler::lengthen_detail(double radius) {
  texture_.length = std::clamp(texture_.length, shortest_detail * radius, longest_detail * radius);
}

Point Sampler::axis(int member, double length) const {
  Point axis{};
  for (int i = 0; i < 3; ++i) {
    axis[i] = grid_.thin(i) ? 1 : 0;
    if (std::ranges::min(grid_.shape) > 1) axis[i] = seeded_normal(Digest::key("axis") + member, i);
  }
  axis = normalised(axis);
  for (double& part : axis) part *= length;
  return axis;
}

AnyOps Sampler::plant(int member, std::span<const double> sums) const {
  const std::string truth = truth_name(unknown_, member);
  const std::string trust = trust_name_of(settings_, unknown_);
  const double mean = sums[0] / sums[1];
  const double drawn = std::sqrt(std::max(sums[2] / sums[1] - mean * mean, 0.0));
  const double factor = drawn > 0 ? 1 / drawn : 0;
  // Several fields may be able to make up for each other as wholes, so each is then also shifted.
  const bool is_shifted = settings_.unknowns.size() > 1 || unknown_.is_fibre();
  const double shift = is_shifted ? seeded_normal(Digest::key(unknown_.name), member) : 0;
  const Combine size =
      unknown_.is_fibre()
          ? Combine{truth, {{-unseen_twist * 2 / 3, trust}}, unseen_twist}
          : Combine{
                truth, {{-unseen_detail, trust}}, unseen_detail + gain_on_seen * texture_.detail};
  AnyOps ops{Combine{solution_name, {{factor, solution_name}}, shift - factor * mean}, size,
             Pair{truth, Pair::product, truth, solution_name}, drop_smoother()};
  if (unknown_.is_fibre()) {
    ops.emplace_back(Twist{unknown_, truth, axis(member, 1)});
    return ops;
  }
  const std::string level = level_name(unknown_.name);
  ops.insert(ops.end(), {TakeLevels{unknown_, level}, Combine{level, {{1, level}, {1, truth}}},
                         Expand{unknown_}, TakeLevels{unknown_, truth}});
  return ops;
}

AnyOps Sampler::take_found(int member, const std::string& fitted_prefix) const {
  const std::string truth = truth_name(unknown_, member);
  if (unknown_.is_fibre()) {
    std::vector<std::string> fitted = unknown_.targets;
    for (std::string& name : fitted) name.insert(0, fitted_prefix);
    return {Twist{unknown_, truth, axis(member, -1)},
            TakeTurns{unknown_, fitted, Change{unknown_}.names(member)}, Drop{{truth}}};
  }
  // The error bars drop the truth.
  const std::string found = found_name(unknown_);
  return {TakeLevels{unknown_, found}, Combine{found, {{1, found}, {-1, truth}}},
          Copy{truth, found + ".truth"}};
}

// So far as the recordings are unexplained, the sample keeps the detail that they would rule out.
// The fit may then be worse than its first guess, so half of the samples go back towards that.
AnyOps Sampler::write_sample(int member, double unexplained) const {
  if (unknown_.is_fibre()) return {};
  const Change change{unknown_};
  const std::string array = change.names(member).front();
  const std::string level = level_name(unknown_.name);
  const std::string found = found_name(unknown_);
  const std::string truth = found + ".truth";
  const std::string& target = unknown_.targets.front();
  const double shift =
      unexplained_level * balanced_sign(member, 8 + 1 + static_cast<int>(Digest::key(found) % 7));
  const double to_guess = balanced_sign(member, 3) > 0 ? unexplained * unexplained : 0;
  AnyOps ops{Copy{target, array},
             TakeLevels{unknown_, level},
             Combine{found,
                     {{1 + unexplained - to_guess, level}, {1, found}, {-unexplained, truth}},
                     unexplained * shift},
             Start{unknown_},
             Combine{level, {{to_guess, level}, {1, found}}},
             Expand{unknown_},
             Drop{{level, found, truth}}};
  if (change.rule() == Change::Rule::factor) {
    ops.emplace_back(Pair{array, Pair::quotient, target, array});
  } else {
    ops.emplace_back(Combine{array, {{1, target}, {-1, array}}});
  }
  return ops;
}

}  // namespace adhex::fit
