// Lets a site move along a wall that follows no axis.
//
// A descent knows only bounds. So in place of a coordinate that has a Slant, it moves the sum which
// that bounds. Such numbers are *free*.
#pragma once

#include <span>
#include <vector>

#include "fit/settings.hpp"

namespace adhex::fit {

/// The sum of the coordinate `number` of the sources and its slant's multiples of the other two.
double slanted(const Slant& slant, std::span<const double> sources, std::size_t number);

/// The ranges of the free numbers. Their slants have the bounds of the coordinates themselves.
std::vector<SourceRange> free_ranges(std::vector<SourceRange> ranges);

// These two take a descent's own settings, which have the free ranges, and heed its site_regions.
/// From the free numbers to the sources'.
Values sources_at(const Settings& settings, Values free);
/// From the slopes by the sources' numbers to those by the free ones.
Values free_slopes_at(const Settings& settings, const Values& free, Values slopes);

}  // namespace adhex::fit
