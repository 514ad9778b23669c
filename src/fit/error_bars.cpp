#include "fit/error_bars.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "fit/registers.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/error-bars.md.

/// Of the distance over which the levels typically change by their deviation.
constexpr double length_share = 0.5;
/// A member's added detail, over the fitted field's.
constexpr double detail_gain = 4.5;
/// Where nothing is seen, the error is about the deviation elsewhere, and at least this.
constexpr double least_unseen_error = 0.1;
constexpr double unseen_gain = 1.3;
/// The deviation of a layer's level from the wall's mean, which no member's detail has if the fit
/// is flat. An interval then holds a layer that is off by a factor of 1.9.
constexpr double layers_error = 0.4;

const std::string scratch = "bar.scratch";

/// The blur of the squares makes a member count as about three. Regions have none.
double quantile_for(int members, const Settings& settings) {
  return normal_quantile * widening_for(settings.regions > 0 ? members : 3 * members);
}

/// Sums a register times another.
SumRegions products(const std::string& name, const std::string& times) { return {name, 0, times}; }

double deviation(double sum, double squares, double count) {
  return count > 0 ? std::sqrt(std::max(squares / count - (sum / count) * (sum / count), 0.0)) : 0;
}

}  // namespace

void share_textures(std::span<Texture> textures) {
  Texture shared = std::ranges::max(textures, {}, &Texture::detail);
  shared.detail = 0;
  for (const Texture& texture : textures) {
    shared.detail += texture.detail;
    shared.deviation = std::max(shared.deviation, texture.deviation);
  }
  for (Texture& texture : textures) {
    if (shared.detail > 0) texture = shared;
    texture.deviation = shared.deviation;
  }
}

double widening_for(double degrees_of_freedom) {
  const double inverse = 1 / degrees_of_freedom;
  return 1 + inverse * (0.926 + inverse * (0.863 + inverse * 0.6));
}

bool ended_early(std::span<const Iteration> history, bool converged, int most_iterations) {
  constexpr double large_gain = 0.01;
  if (converged || std::ssize(history) <= most_iterations) return false;
  if (history.size() < 2) return true;
  return history[history.size() - 2].loss - history.back().loss >
         large_gain * history.back().movable_loss();
}

double ErrorBar::unseen_error() const {
  return std::max(unseen_gain * texture_.deviation, least_unseen_error);
}

std::string truth_name(const Unknown& unknown, int member) {
  return fmt::format("bar.truth.{}.{}", unknown.name, member);
}

std::string ErrorBar::squares_name(int members) const {
  return fmt::format("bar.squares.{}.{}", unknown_.name, members);
}

AnyOps ErrorBar::survey() const {
  const std::string level = level_name(unknown_.name);
  const std::string trust = trust_name_of(settings_, unknown_);
  return {TakeLevels{unknown_, level},
          Pair{scratch, Pair::product, level, level},
          SumRegions{level},
          SumRegions{scratch},
          SumRegions{trust},
          products(level, trust),
          products(scratch, trust),
          Appraise{unknown_, {Regulariser::total_variation, 1, 1e-9}},
          Drop{{scratch}}};
}

void ErrorBar::take_survey(std::span<const double> sums, double radius) {
  const auto sum = [&](std::size_t op) { return sums[2 * op]; };
  const double cells = sums[1];
  const double slope = sum(5) / cells;
  const double length = slope > 0 ? deviation(sum(0), sum(1), cells) / slope : radius;
  texture_.length = length_share * std::clamp(length, radius / 50, radius);
  texture_.deviation = deviation(sum(3), sum(4), sum(2));
}

AnyOps ErrorBar::measure_detail() const {
  const std::string level = level_name(unknown_.name);
  const std::string trust = trust_name_of(settings_, unknown_);
  AnyOps ops{Copy{level, solution_name}};
  ops.emplace_back(Blur{texture_.length});
  ops.insert(ops.end(), {Combine{solution_name, {{1, level}, {-1, solution_name}}},
                         Map{Map::log_size, solution_name}, SumRegions{trust},
                         products(solution_name, trust), drop_smoother()});
  return ops;
}

// A geometric mean, so that a scar's edge does not count as detail everywhere.
void ErrorBar::take_detail(std::span<const double> sums) {
  const bool has_detail = settings_.regions == 0 && sums[0] > 0;
  texture_.detail = has_detail ? model::exp(sums[2] / sums[0]) : 0;
}

AnyOps ErrorBar::draw_detail(int member) const {
  AnyOps ops{Scatter{solution_name, Digest::key(truth_name(unknown_, member))}};
  ops.emplace_back(Blur{texture_.length});
  ops.insert(ops.end(), {SumRegions{solution_name}, products(solution_name, solution_name)});
  return ops;
}

// Several fields may be able to make up for each other as wholes, so each is then also shifted.
AnyOps ErrorBar::plant(int member, std::span<const double> sums) const {
  const std::string level = level_name(unknown_.name);
  const double drawn = deviation(sums[0], sums[2], sums[1]);
  const double factor = drawn > 0 ? detail_gain * texture_.detail / drawn : 0;
  const double sign = seeded_sign(Digest::key(unknown_.name), member);
  const double shift = settings_.unknowns.size() > 1 ? sign * unseen_error() : 0;
  return {TakeLevels{unknown_, level},
          Combine{level, {{1, level}, {factor, solution_name}}, shift - factor * sums[0] / sums[1]},
          drop_smoother(), Expand{unknown_}, TakeLevels{unknown_, truth_name(unknown_, member)}};
}

AnyOps ErrorBar::add_error(int draw, int member) const {
  Combine sum{squares_name(member + 1), {{1, scratch}}};
  if (member > 0) sum.multiples.push_back({1, squares_name(member)});
  return {TakeLevels{unknown_, scratch},
          Combine{scratch, {{1, scratch}, {-1, truth_name(unknown_, draw)}}},
          Map{Map::square, scratch}, sum,
          Drop{{scratch, truth_name(unknown_, draw), squares_name(member)}}};
}

// A fit carries the field on into unseen tissue, where a member's truth then agrees with it.
AnyOps ErrorBar::write_ends(int members, double widening, const std::string& layered) const {
  const std::string level = level_name(unknown_.name);
  const double unseen = unseen_error();
  AnyOps ops{Combine{solution_name, {{widening * widening / members, squares_name(members)}}}};
  if (settings_.regions == 0) ops.emplace_back(Blur{texture_.length / 2});
  const std::string trust = trust_name_of(settings_, unknown_);
  // Regions that are only crossed share a delay in any way, and no member's detail shows that.
  if (settings_.regions > 0) {
    ops.insert(ops.end(), {Combine{scratch, {{1, trust}}, -0.5}, Map{Map::positive, scratch},
                           Combine{scratch, {{-1, scratch}}, 1}});
  } else {
    ops.emplace_back(Combine{scratch, {{-2, trust}}, 1});
  }
  ops.insert(ops.end(), {Map{Map::share, scratch}, Map{Map::square, scratch},
                         Combine{solution_name,
                                 {{1, solution_name},
                                  {unseen * unseen, scratch},
                                  {layers_error * layers_error, layered}}},
                         Map{Map::root, solution_name}, TakeLevels{unknown_, scratch}});
  for (const int side : {-1, 1}) {
    ops.insert(
        ops.end(),
        {Combine{level, {{1, scratch}, {side * quantile_for(members, settings_), solution_name}}},
         Expand{unknown_}});
    for (const std::string& target : unknown_.targets)
      ops.emplace_back(Copy{target, side < 0 ? low_name(target) : high_name(target)});
  }
  ops.insert(ops.end(), {Drop{{scratch, level, squares_name(members)}}, drop_smoother()});
  return ops;
}

}  // namespace adhex::fit
