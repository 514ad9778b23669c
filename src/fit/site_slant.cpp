#include "fit/site_slant.hpp"

#include <algorithm>

#include "fit/fibre.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

std::size_t start_of_source(std::size_t number) { return number - number % model::source_numbers; }

double lean_of(const Slant& slant, std::span<const double> sources, std::size_t number) {
  const std::span<const double> center = sources.subspan(start_of_source(number));
  return dot(slant.tilt, {center[0], center[1], center[2]});
}

Values upright(std::span<const SourceRange> ranges, Values free) {
  for (std::size_t i = 0; i < free.size(); ++i) {
    if (const std::optional<Slant>& slant = ranges[i].slant)
      free[i] = std::clamp(free[i] - lean_of(*slant, free, i), slant->bounds[0], slant->bounds[1]);
  }
  return free;
}

}  // namespace

double slanted(const Slant& slant, std::span<const double> sources, std::size_t number) {
  return sources[number] + lean_of(slant, sources, number);
}

std::vector<SourceRange> free_ranges(std::vector<SourceRange> ranges) {
  Values first(ranges.size());
  std::ranges::transform(ranges, first.begin(), &SourceRange::first);
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    SourceRange& range = ranges[i];
    if (range.bounds[0] == range.bounds[1]) range.slant.reset();
    if (!range.slant) continue;
    std::swap(range.bounds, range.slant->bounds);
    range.first = std::clamp(slanted(*range.slant, first, i), range.bounds[0], range.bounds[1]);
  }
  return ranges;
}

Values sources_at(const Settings& settings, Values free) {
  return kept_in(settings.site_regions, upright(settings.sources, std::move(free)));
}

Values free_slopes_at(const Settings& settings, const Values& free, Values slopes) {
  const std::vector<SourceRange>& ranges = settings.sources;
  slopes = free_slopes_in(settings.site_regions, upright(ranges, free), std::move(slopes));
  for (std::size_t i = 0; i < free.size(); ++i) {
    const std::optional<Slant>& slant = ranges[i].slant;
    if (!slant) continue;
    const double place = free[i] - lean_of(*slant, free, i);
    if (place < slant->bounds[0] || place > slant->bounds[1]) slopes[i] = 0;
    for (int axis = 0; axis < 3; ++axis)
      slopes[start_of_source(i) + axis] -= slant->tilt[axis] * slopes[i];
  }
  return slopes;
}

}  // namespace adhex::fit
