#include "fit/sampler.hpp"

#include <algorithm>
#include <cmath>

#include "fit/fibre.hpp"
#include "fit/lbfgs.hpp"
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
/// The broad detail's is this share. It stands for a slow region, or a trend across the tissue.
constexpr double broad_detail = 0.7;
/// The deviation of each of the detail, the broad detail and the level, before any recording.
constexpr double unseen_detail = 0.2;
/// The detail also has this times the fitted field's.
constexpr double gain_on_seen = 2;
/// ms: the noise of times that can't show their own. It counts half with so many free points.
constexpr double usual_noise = 1;
constexpr double points_for_noise = 4.5;
/// The tangent of half the angle by which fitted fibres are turned, as a whole and in each place,
/// with no trust. It is a third of that with all.
constexpr double unseen_twist = 0.13;
/// A fit that explains nothing doubts a field's level by this much more, and its samples get this
/// share of their detail again. Their short searches take off only part of it.
constexpr double unexplained_level = 0.2;
constexpr double unexplained_detail = 0.5;
/// A pattern in the residuals of these shares of the recording explains nothing.
constexpr double telling_in_times = 0.15;
constexpr double telling_in_waveforms = 0.15;
constexpr double correlation_of_noise = 1.25;  ///< Over the root of the number of points.
/// A member has a sixteenth of the fit's iterations, but this many if the fit has them.
constexpr int enough_iterations = 8;
/// A site moves by up to this share of its radius along each axis, which keeps it in the tissue.
constexpr double jitter_of_place = 0.5;
constexpr double jitter_of_start = 3;  ///< ms

double in_pattern(double rms, std::optional<double> correlation, double count) {
  const double by_chance = correlation_of_noise / std::sqrt(std::max(count, 1.0));
  return rms * std::sqrt(std::max(correlation.value_or(0) - by_chance, 0.0));
}

/// Gives a register a mean of 0 and a deviation of 1, from the sums of itself and of its square.
Combine standardised(const std::string& name, std::span<const double> sums) {
  const double mean = sums[0] / sums[1];
  const double drawn = std::sqrt(std::max(sums[2] / sums[1] - mean * mean, 0.0));
  const double factor = drawn > 0 ? 1 / drawn : 0;
  return {name, {{factor, name}}, -factor * mean};
}

const std::string broad_name = "sample.broad";

std::string found_name(const Unknown& unknown) { return "found." + unknown.name; }

/// The fitted sources. But those that were found in signals may lie far elsewhere.
Values first_of_member(int member, const model::Problem& problem, std::span<const Iteration> of_fit,
                       const Settings& settings) {
  Values first = of_fit.empty() ? first_sources(settings) : of_fit.back().sources;
  const std::vector<Values>& rivals = settings.rival_sources;
  for (int beat = 0; !rivals.empty() && beat < std::ssize(problem.beats); ++beat) {
    if (!problem.beats[beat].has_sites_from_signals()) continue;
    for (std::size_t i = first_number(problem, beat); i < first_number(problem, beat + 1); ++i)
      first.at(i) = rivals[member % rivals.size()].at(i);
  }
  return first;
}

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

// Few points can be fitted exactly, whatever their noise.
double likely_noise(double rms, const Freedom& freedom) {
  const double told = std::max(freedom.left(), 0.0) / points_for_noise;
  return std::sqrt(std::lerp(rms * rms, usual_noise * usual_noise, 1 / (1 + told * told)));
}

// A search's later iterations only sharpen the fields, which hardly moves a prediction.
void settle_member(int member, const model::Problem& problem, std::span<const Iteration> of_fit,
                   const Freedom& freedom, Settings& settings) {
  // Its recordings have twice the noise, which must not make it smoother than the fit.
  if (settings.timed_beats > 0 && !settings.noise && !of_fit.empty())
    settings.noise = std::max(likely_noise(of_fit.back().evaluated.rms, freedom), least_noise);
  settings.iterations =
      std::clamp(settings.iterations / 16, std::min(settings.iterations, enough_iterations),
                 settings.iterations);
  settings.smoothings.clear();  // The fitted tissue's spikes already meet the recorded ones.
  const Values first = first_of_member(member, problem, of_fit, settings);
  for (std::size_t i = 0; i < settings.sources.size(); ++i) {
    SourceRange& range = settings.sources[i];
    range.first = first.at(i);
    const std::size_t which = i % model::source_numbers;
    // Its bounds would have it start at the run's end, and so fire in any longer run.
    if (first.at(i - which + model::source_start) == model::never)
      range.bounds = {range.first, range.first};
    const double radius = settings.sources[i - which + model::source_radius].first;
    const double most = which < model::source_start    ? jitter_of_place * radius
                        : which == model::source_start ? jitter_of_start
                                                       : 0;
    const double moved = range.first + most * seeded_uniform(Digest::key("sites") + member, i);
    range.first = std::clamp(moved, range.bounds[0], range.bounds[1]);
  }
}

void Sampler::lengthen_detail() {
  texture_.length =
      std::clamp(texture_.length, shortest_detail * radius_, longest_detail * radius_);
}

AnyOps Sampler::draw_detail(int member) const {
  AnyOps ops{Scatter{solution_name, Digest::key(broad_name + truth_name(unknown_, member))},
             Blur{broad_detail * radius_},
             Copy{solution_name, broad_name},
             SumRegions{broad_name},
             SumRegions{broad_name, 0, broad_name},
             drop_smoother()};
  std::ranges::move(ErrorBar(settings_, unknown_, texture_).draw_detail(member),
                    std::back_inserter(ops));
  return ops;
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
  const double shift = seeded_normal(Digest::key(unknown_.name), member);
  AnyOps ops{standardised(broad_name, sums.first(4)), standardised(solution_name, sums.last(4))};
  if (unknown_.is_fibre()) {
    const std::string trust = trust_name_of(settings_, unknown_);
    ops.insert(ops.end(), {Combine{solution_name, {{1, solution_name}}, shift},
                           Combine{truth, {{-unseen_twist * 2 / 3, trust}}, unseen_twist},
                           Pair{truth, Pair::product, truth, solution_name},
                           Twist{unknown_, truth, axis(member, 1)}});
  } else {
    const std::string level = level_name(unknown_.name);
    const double seen = gain_on_seen * texture_.detail;
    const double fine = std::sqrt(unseen_detail * unseen_detail + seen * seen);
    const Combine planted{level,
                          {{1, level}, {fine, solution_name}, {unseen_detail, broad_name}},
                          unseen_detail * shift};
    ops.insert(ops.end(), {TakeLevels{unknown_, level}, planted, Expand{unknown_},
                           TakeLevels{unknown_, truth}});
  }
  ops.insert(ops.end(), {drop_smoother(), Drop{{broad_name}}});
  return ops;
}

AnyOps Sampler::take_found(int draw, int member, const std::string& fitted_prefix) const {
  const std::string truth = truth_name(unknown_, draw);
  if (unknown_.is_fibre()) {
    std::vector<std::string> fitted = unknown_.targets;
    for (std::string& name : fitted) name.insert(0, fitted_prefix);
    return {Twist{unknown_, truth, axis(draw, -1)},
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
  const double again = unexplained_detail * unexplained;
  AnyOps ops{
      Copy{target, array},
      TakeLevels{unknown_, level},
      Combine{
          found, {{1 + again - to_guess, level}, {1, found}, {-again, truth}}, unexplained * shift},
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
