#include "fit/whole.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "fit/range.hpp"
#include "fit/source_memory.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

constexpr double slight_shift = 0.03;
constexpr double longest_rotation = 0.5;
constexpr int most_steps = 6;
constexpr int most_steps_with_fibres = 10;
constexpr int more_steps_with_sources = 6;
/// A move of the sources is slight if it promises less than this share of the loss.
constexpr double slight_share = 0.05;

double inner_product(const Values& a, const Values& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

Values slopes_of(const std::vector<Unknown>& unknowns, const Whole& at) {
  Values slopes;
  for (std::size_t u = 0; u < unknowns.size(); ++u) {
    slopes.push_back(unknowns[u].is_fibre() ? 0 : at.slopes[u]);
  }
  slopes.insert(slopes.end(), at.torque.begin(), at.torque.end());
  slopes.insert(slopes.end(), at.source_slopes.begin(), at.source_slopes.end());
  return slopes;
}

std::span<double> sources_part(const Settings& settings, Values& all) {
  return std::span(all).last(settings.sources.size());
}

/// 0 where a bound holds a field or a number.
Values free_slopes(const Settings& settings, const Whole& at) {
  Values slopes = slopes_of(settings.unknowns, at);
  for (std::size_t u = 0; u < settings.unknowns.size(); ++u) {
    const Iterate mean{static_cast<float>(at.levels[u]), static_cast<float>(slopes[u])};
    if (Range(settings.unknowns[u]).holds(mean)) slopes[u] = 0;
  }
  const std::span of_sources = sources_part(settings, slopes);
  for (std::size_t i = 0; i < of_sources.size(); ++i) {
    if (holds(settings.sources[i], at.sources[i], of_sources[i])) of_sources[i] = 0;
  }
  return slopes;
}

/// Keeps the mean levels and the sources within their bounds, and then shortens all parts alike.
void limit(const Settings& settings, const Whole& at, Values& step) {
  const std::vector<Unknown>& unknowns = settings.unknowns;
  const std::span of_sources = sources_part(settings, step);
  double excess = 1;
  for (std::size_t u = 0; u < step.size() - of_sources.size(); ++u) {
    double longest = longest_rotation;
    if (u < unknowns.size() && step[u] != 0) {
      const Range range(unknowns[u]);
      step[u] = range.nearest_level(at.levels[u] + step[u]) - at.levels[u];
      longest = range.longest_move();
    }
    excess = std::max(excess, std::abs(step[u]) / longest);
  }
  for (std::size_t i = 0; i < of_sources.size(); ++i) {
    const auto [lowest, highest] = settings.sources[i].bounds;
    of_sources[i] = std::clamp(of_sources[i], lowest - at.sources[i], highest - at.sources[i]);
    if (of_sources[i] == 0) continue;
    excess = std::max(excess, std::abs(of_sources[i]) / settings.sources[i].longest);
  }
  for (double& part : step) part /= excess;
}

std::vector<Values> first_inverse(const Settings& settings, const Whole& at, std::size_t size) {
  Values diagonal(size, static_cast<double>(settings.unknowns.size()) / at.curvature);
  std::ranges::transform(settings.sources, sources_part(settings, diagonal).begin(),
                         [](const SourceRange& range) {
                           return range.bounds[0] < range.bounds[1] ? range.unit * range.unit : 0;
                         });
  std::vector<Values> inverse(size, Values(size));
  for (std::size_t i = 0; i < size; ++i) inverse[i][i] = diagonal[i];
  return inverse;
}

bool is_start(std::size_t number) { return number % model::source_numbers == model::source_start; }

/// Whether the start of a site that its user gave may move. A site that was found in the recording
/// has its start from there too, and is known here by its free radius.
bool has_free_start(const Settings& settings) {
  const auto is_free = [&](std::size_t number) {
    return settings.sources[number].bounds[0] < settings.sources[number].bounds[1];
  };
  for (std::size_t first = 0; first + model::source_numbers <= settings.sources.size();
       first += model::source_numbers) {
    if (is_free(first + model::source_start) && !is_free(first + model::source_radius)) return true;
  }
  return false;
}

/// Sets all to 0 but the sources' starts.
Values with_only_starts(const Settings& settings, Values all) {
  const std::size_t first = all.size() - settings.sources.size();
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i < first || !is_start(i - first)) all[i] = 0;
  }
  return all;
}

/// Sets the sources' numbers to 0.
Values with_only_fields(const Settings& settings, Values all) {
  std::ranges::fill(sources_part(settings, all), 0.0);
  return all;
}

int most_steps_of(const Settings& settings) {
  const bool fibres = std::ranges::any_of(settings.unknowns, &Unknown::is_fibre);
  return (fibres ? most_steps_with_fibres : most_steps) +
         (settings.sources.empty() ? 0 : more_steps_with_sources);
}

}  // namespace

void WholeSearch::learn(const Values& slopes, double length) {
  Values s = step_;
  Values y = slopes;
  for (std::size_t i = 0; i < s.size(); ++i) {
    s[i] *= length;
    y[i] -= slopes_[i];
  }
  const double sy = inner_product(s, y);
  if (!(sy > 0)) return;
  Values hy;
  for (const Values& row : inverse_) hy.push_back(inner_product(row, y));
  const double along = 1 + inner_product(y, hy) / sy;
  for (std::size_t i = 0; i < s.size(); ++i) {
    for (std::size_t j = 0; j < s.size(); ++j) {
      inverse_[i][j] += (along * s[i] * s[j] - hy[i] * s[j] - s[i] * hy[j]) / sy;
    }
  }
}

std::optional<Shift> WholeSearch::aim(const Settings& settings, const Whole& at, double length) {
  if (steps_ == most_steps_of(settings)) return std::nullopt;
  const Values slopes = free_slopes(settings, at);
  const Values all_slopes = slopes_of(settings.unknowns, at);
  // No step has led to the first guess. From there, fields move alone until they come to rest.
  const bool only_fields = steps_ == 0
                               ? length == 0 && settings.fields_first && has_free_start(settings)
                               : times_sources_ && step_ == with_only_fields(settings, step_);
  if (steps_++ == 0) {
    inverse_ = first_inverse(settings, at, slopes.size());
    times_sources_ = has_free_start(settings);
  } else if (only_fields) {
    learn(with_only_fields(settings, all_slopes), length);
  } else {
    learn(times_sources_ ? with_only_starts(settings, all_slopes) : all_slopes, length);
  }
  if (only_fields && steps_ <= most_steps) {
    slopes_ = with_only_fields(settings, all_slopes);
    if (auto shift = step_along(settings, at, with_only_fields(settings, slopes))) return shift;
  }
  if (only_fields) steps_ = 1;
  if (times_sources_ && steps_ <= most_steps) {
    slopes_ = with_only_starts(settings, all_slopes);
    if (auto shift = step_along(settings, at, with_only_starts(settings, slopes))) return shift;
  }
  if (std::exchange(times_sources_, false)) steps_ = 1;
  slopes_ = all_slopes;
  return step_along(settings, at, slopes);
}

std::optional<Shift> WholeSearch::step_along(const Settings& settings, const Whole& at,
                                             const Values& slopes) {
  const std::vector<Unknown>& unknowns = settings.unknowns;
  step_.clear();
  for (std::size_t i = 0; i < slopes.size(); ++i) {
    step_.push_back(slopes[i] == 0 ? 0 : -inner_product(inverse_[i], slopes));
  }
  limit(settings, at, step_);
  const auto axes = step_.begin() + std::ssize(unknowns);
  const auto sources = axes + 3;
  const double gain = -inner_product(step_, slopes);
  const auto slight = [](double part) { return std::abs(part) < slight_shift; };
  const bool sources_rest = settings.sources.empty() || gain < slight_share * at.loss;
  if (!at.slight_gain && std::all_of(step_.begin(), sources, slight) && sources_rest)
    return std::nullopt;
  if (!(gain > at.slight_gain.value_or(0))) return std::nullopt;
  return Shift{{step_.begin(), axes}, {axes[0], axes[1], axes[2]}, {sources, step_.end()}};
}

}  // namespace adhex::fit
