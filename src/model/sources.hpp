// A source is a spherical stimulus that is smooth in place and time, so that the loss has a
// derivative by both.
//
// It gives each cell a weight and an onset. Within its window the weight falls from 1 to 0 across
// the sphere's surface, and all onsets are its start. From beyond the window it is a front that
// enters: the weight falls with the length that the ray from the centre has run inside the window,
// and the onset follows the ray's whole length. The one passes smoothly into the other.
#pragma once

#include <array>
#include <span>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// A source's numbers: its centre's coordinates come first.
enum SourceNumber : std::uint8_t { source_start = 3, source_radius, source_speed, source_numbers };
using SourceNumbers = std::array<double, source_numbers>;

/// ms. The start of a source that a fit has dropped.
inline constexpr double never = 1e9;

/// The register with the numbers of all sources, beat after beat. Every block has the same. Its
/// gradient's register has only the block's own part, and the parts add up.
inline const char* const sources_name = "sources";

/// All of them, and the place of a beat's first.
Values numbers_of(const Problem& problem);
std::size_t first_number(const Problem& problem, int beat);
bool has_sources(const Problem& problem);

/// Sets them, and the steps at which each source is on.
void place_sources(std::span<const double> numbers, Problem& problem);
void lay_source_on_steps(const Problem& problem, Stimulus& source);

/// Whether the tissue may go on beyond its ends along an axis, as at a sheet's or a slab's edges.
bool has_edges(const Grid& grid, int axis, bool masked);

/// Whether its centre lies beyond its window.
bool enters(const Stimulus& source);

/// mm from its centre, beyond which no cell has weight.
double reach_of(const Stimulus& source);

/// What a source does to one cell, with the derivatives by its numbers.
struct Paced {
  double weight = 0;
  double delay = 0;  ///< ms from the source's start to the cell's onset.
  SourceNumbers weight_slopes{};
  SourceNumbers onset_slopes{};
};
Paced paced_at(const Stimulus& source, const Point& position);

/// The amplitude in one step for a weight of 1, and its derivative by the onset. The steps' charges
/// add up to the same for any onset.
struct Course {
  double amplitude = 0;
  double slope = 0;
};
Course course_at(const Stimulus& source, double delay, int step, double dt);

}  // namespace adhex::model
