#include "model/problem.hpp"

#include <bit>
#include <cmath>
#include <numbers>

#include "base/hash.hpp"
#include "model/numbers/math.hpp"
#include "model/sources.hpp"

namespace adhex::model {
namespace {

/// A number for the patch that holds a position, if whole patches are held out. They start at the
/// grid's first cell, and rounding moves no point on a patch's lower face into the one before.
std::optional<std::uint64_t> patch_at(const Beat& beat, const Grid& grid, const Point& position) {
  if (!beat.recording || beat.recording->held_out_patch <= 0) return std::nullopt;
  std::uint64_t patch = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double place = (position[axis] - grid.origin[axis]) / beat.recording->held_out_patch;
    patch = mix(patch + std::bit_cast<std::uint64_t>(std::floor(place + 1e-6)));
  }
  return patch;
}

}  // namespace

double Ricker::at(int step) const {
  const double phase = std::numbers::pi * (periods_at(step) - delay);
  return (1 - 2 * phase * phase) * exp(-phase * phase);
}

bool Stimulus::covers(const Point& position) const {
  if (smooth) return paced_at(*this, position).weight >= 0.5;
  double squared = 0;
  bool inside = true;
  for (int axis = 0; axis < 3; ++axis) {
    squared += (position[axis] - center[axis]) * (position[axis] - center[axis]);
    inside = inside && lo[axis] <= position[axis] && position[axis] <= hi[axis];
  }
  return shape == Shape::sphere ? squared <= radius * radius : inside;
}

Box Stimulus::bounds(const Grid& grid, const Box& among) const {
  if (smooth) return Stimulus{.center = center, .radius = reach_of(*this)}.bounds(grid, among);
  Box found{among.hi, among.lo};
  for (int axis = 0; axis < 3; ++axis) {
    Point nearest = shape == Shape::sphere ? center : lo;
    for (Index cell = among.lo; cell[axis] < among.hi[axis]; ++cell[axis]) {
      nearest[axis] = grid.position(cell)[axis];
      if (!covers(nearest)) continue;
      found.lo[axis] = std::min(found.lo[axis], cell[axis]);
      found.hi[axis] = cell[axis] + 1;
    }
  }
  return found;
}

double held_out_draw(const Beat& beat, std::uint64_t place) {
  const std::uint64_t seed =
      0x401d + std::uint64_t{beat.recording.value_or(Recording()).held_out_seed};
  return (seeded_uniform(seed, place) + 1) / 2;
}

bool is_held_out(const Beat& beat, std::uint64_t place) {
  return beat.held_out > 0 && held_out_draw(beat, place) < beat.held_out;
}

bool is_row_held_out(const Beat& beat, std::uint64_t row, std::uint64_t rows, const Term& term) {
  if (term.held_out) return std::ranges::binary_search(*term.held_out, static_cast<int>(row));
  if (!is_held_out(beat, row)) return false;
  for (std::uint64_t other = 0; other < rows; ++other) {
    if (!is_held_out(beat, other)) return true;
  }
  return false;
}

bool is_held_out(const Beat& beat, const Grid& grid, const Electrode& electrode) {
  return is_held_out(beat,
                     patch_at(beat, grid, position_of(grid, electrode)).value_or(electrode.number));
}

bool is_held_out(const Beat& beat, const Grid& grid, std::uint64_t pixel) {
  if (beat.held_out == 0) return false;
  return is_held_out(beat,
                     patch_at(beat, grid, grid.position(grid.box().cell(pixel))).value_or(pixel));
}

std::size_t Problem::frame_count() const {
  std::size_t count = 0;
  for (const Beat& beat : beats) count += beat.frames.size();
  return count;
}

Point position_of(const Grid& grid, const Electrode& electrode) {
  Point position = grid.position(electrode.element);
  for (int axis = 0; axis < 3; ++axis)
    position[axis] += electrode.fraction[axis] * grid.spacing[axis];
  return position;
}

}  // namespace adhex::model
