#include "fit/moved_sites.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "fit/site_slant.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

const std::string cure_without_map =
    "If its center was only a guess, give it the fitted one and fit again. If that center is "
    "right, check the positions of the electrodes.";

/// In a fenced site's radii, how far the tissue may have been bent to make up for its place.
constexpr double bent_round_fence = 4;
/// mm. Noise carries a site that lies on an edge over it, but no further than this.
constexpr double farthest_by_noise = 1;

/// Whether a coordinate is that near a bound which is not the grid's own.
bool is_on_fence(double place, const std::array<double, 2>& bounds, double lo, double hi,
                 double near) {
  return bounds[0] < bounds[1] && std::ranges::any_of(bounds, [&](double bound) {
           return bound > lo + near && bound < hi - near && std::abs(place - bound) <= near;
         });
}

class Site {
 public:
  Site(const model::Stimulus& source, const model::Smooth& smooth, std::span<const double> numbers)
      : smooth_(smooth),
        given_(smooth.given.value_or(source.center)),
        fitted_{numbers[0], numbers[1], numbers[2]},
        leeway_(2 * source.radius + smooth.edge) {}

  bool has_strayed() const { return !smooth_.found && !suits(given_); }

  bool has_left_window() const {
    const double moved =
        std::hypot(fitted_[0] - given_[0], fitted_[1] - given_[1], fitted_[2] - given_[2]);
    return !smooth_.found && is_in_window(given_) && !is_in_window(fitted_) &&
           moved > std::max(farthest_by_noise, smooth_.edge);
  }

  std::string describe() const {
    return fmt::format("from ({:.3g}) to ({:.3g}) mm", fmt::join(given_, ", "),
                       fmt::join(fitted_, ", "));
  }

  /// Flipping the map helps only if that would bring the site back.
  std::string cure(const Grid& grid) const {
    const Point last = grid.position(grid.shape - Index{1, 1, 1});
    for (const std::string_view axes : {"x", "y", "z", "xy", "xz", "yz", "xyz"}) {
      Point image = given_;
      for (const char letter : axes) {
        const int axis = letter - 'x';
        image[axis] = grid.origin[axis] + last[axis] - image[axis];
      }
      if (!suits(image)) continue;
      return fmt::format(
          "That is as in a map that is mirrored in {}: flip the map, or correct the stimulus's "
          "center.",
          fmt::join(axes, " and "));
    }
    return "Correct the stimulus's center, or if that is right, the map's axes and origin.";
  }

 private:
  bool is_in_window(const Point& place) const {
    return std::ranges::all_of(Index{0, 1, 2}, [&](int axis) {
      return place[axis] >= smooth_.lo[axis] && place[axis] <= smooth_.hi[axis];
    });
  }

  /// Beyond an edge by which a front enters, a centre gives little more than a direction.
  bool suits(const Point& place) const {
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double lo = smooth_.lo[axis];
      const double hi = smooth_.hi[axis];
      if (fitted_[axis] < lo && place[axis] <= lo + leeway_) return true;
      if (fitted_[axis] > hi && place[axis] >= hi - leeway_) return true;
      const double gap = std::clamp(place[axis], lo, hi) - std::clamp(fitted_[axis], lo, hi);
      squared += gap * gap;
    }
    return squared <= leeway_ * leeway_;
  }

  const model::Smooth& smooth_;
  Point given_;
  Point fitted_;
  double leeway_;  ///< mm
};

}  // namespace

std::string moved_sites(const model::Problem& problem, std::span<const double> sources) {
  std::string first;
  std::string cure;
  int count = 0;
  for (std::size_t beat = 0; beat < problem.beats.size() && !sources.empty(); ++beat) {
    for (const model::Stimulus& source : problem.beats[beat].stimuli) {
      if (!source.smooth) continue;
      const Site site(source, *source.smooth, sources);
      sources = sources.subspan(model::source_numbers);
      if (!site.has_strayed() || count++ > 0) continue;
      first = fmt::format("In beat {}, a given site moved {}", beat, site.describe());
      const model::Beat& given = problem.beats[beat];
      const bool has_map =
          given.of_times() != model::Observation::none || given.has_recorded_repolarisation();
      cure = has_map ? site.cure(problem.grid) : cure_without_map;
    }
  }
  if (count == 0) return {};
  return fmt::format("{}{}. So nothing has any trust. {}", first,
                     count > 1 ? fmt::format("; likewise {} more", count - 1) : "", cure);
}

bool has_site_left_grid(const model::Problem& problem, std::span<const double> sources) {
  for (const model::Beat& beat : problem.beats) {
    for (const model::Stimulus& source : beat.stimuli) {
      if (!source.smooth || sources.empty()) continue;
      if (Site(source, *source.smooth, sources).has_left_window()) return true;
      sources = sources.subspan(model::source_numbers);
    }
  }
  return false;
}

std::vector<FencedSite> fenced_sites(const model::Problem& problem,
                                     std::span<const SourceRange> ranges,
                                     std::span<const double> sources) {
  std::vector<FencedSite> fenced;
  const Grid& grid = problem.grid;
  const Point last = grid.position(grid.shape - Index{1, 1, 1});
  for (int beat = 0; beat < std::ssize(problem.beats) && !sources.empty(); ++beat) {
    const std::vector<model::Stimulus>& stimuli = problem.beats[beat].stimuli;
    for (std::size_t number = 0; number < stimuli.size(); ++number) {
      model::Stimulus site = stimuli[number];
      if (!site.smooth) continue;
      const double edge = site.smooth->edge;
      const bool is_stopped = std::ranges::any_of(Index{0, 1, 2}, [&](int axis) {
        const SourceRange& range = ranges[axis];
        const double near = edge / 20;
        return is_on_fence(sources[axis], range.bounds, grid.origin[axis], last[axis], near) ||
               (range.slant && is_on_fence(slanted(*range.slant, sources, axis),
                                           range.slant->bounds, -INFINITY, INFINITY, near));
      });
      if (is_stopped && sources[model::source_start] != model::never) {
        site.center = {sources[0], sources[1], sources[2]};
        site.radius = bent_round_fence * std::max(sources[model::source_radius], edge);
        site.smooth.reset();
        fenced.push_back(
            {beat, site,
             fmt::format(
                 "Stimulus {} of beat {} was stopped at ({:.3g}) mm, to keep it from tissue "
                 "beyond a gap, so the tissue round it has no trust. Give it a better "
                 "center, or pin it.",
                 number, beat, fmt::join(site.center, ", "))});
      }
      sources = sources.subspan(model::source_numbers);
      ranges = ranges.subspan(model::source_numbers);
    }
  }
  return fenced;
}

std::vector<std::string> dropped_sites(const model::Problem& problem,
                                       std::span<const double> sources) {
  std::vector<std::string> remarks;
  for (std::size_t beat = 0; beat < problem.beats.size() && !sources.empty(); ++beat) {
    const std::vector<model::Stimulus>& stimuli = problem.beats[beat].stimuli;
    for (std::size_t number = 0; number < stimuli.size(); ++number) {
      if (!stimuli[number].smooth) continue;
      if (sources[model::source_start] == model::never)
        remarks.push_back(
            fmt::format("Stimulus {} of beat {} was not needed, and never starts.", number, beat));
      sources = sources.subspan(model::source_numbers);
    }
  }
  return remarks;
}

}  // namespace adhex::fit
