// What a stencil model's kernels work on: a stretch of cells that follow each other in memory.
// Unless it says otherwise, a pointer is to a whole array, in which a cell's offset finds its
// value.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "model/equation.hpp"
#include "model/kernel/parities.hpp"

namespace adhex::model::stencil {

/// Stretches start and end at multiples of this many cells, whatever the width of a vector.
inline constexpr std::ptrdiff_t group = 32;
inline constexpr std::ptrdiff_t cache_line = 8;  ///< In doubles.

/// The kernels use only its two ends: their instruction sets must leave no copy of its functions.
struct Interval {
  std::ptrdiff_t begin = 0;
  std::ptrdiff_t end = 0;

  std::ptrdiff_t size() const { return std::max<std::ptrdiff_t>(end - begin, 0); }
  bool contains(std::ptrdiff_t i) const { return begin <= i && i < end; }
  Interval shifted(std::ptrdiff_t by) const { return {begin + by, end + by}; }
  Interval within(Interval other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
};

/// Cell i has data[(i & wrap) - back]. So a uniform value needs only one group, and a plane can be
/// read from an earlier one.
struct Line {
  const double* data;
  std::ptrdiff_t wrap;
  std::ptrdiff_t back = 0;
};

/// The sum at a cell is that over the taps t of weights[t] * cell[distances[t]], in that order.
struct Taps {
  const std::ptrdiff_t* distances;
  const double* weights;
  std::size_t count;
};

/// The arrays of the state, or of its tangent.
struct Lines {
  const double* first;    ///< The first state before the step.
  double* next;           ///< The same after it.
  double* const* states;  ///< The others change in place.
  const Line* parameters;
};

/// For each group of a stretch's cells, `lines` groups of values: the step's inputs unless it is
/// linear, then its derivatives by each wanted parameter.
struct TapePlace {
  double* values;  ///< Of the first group, or null if the step is not recorded.
  std::ptrdiff_t lines;
  std::uint64_t wanted;  ///< A bit for each parameter that is differentiated.
};

/// A group is computed in the steps with first <= step < end: see cones.hpp.
struct Life {
  int first;
  int end;
};

struct Moment {
  const Life* lives;  ///< For each group, or null if all are computed.
  int step;
};

struct Stretch {
  Interval cells;
  Moment moment;
  int clearing_steps;        ///< For so long after its life, a group's states are set to 0.
  const std::uint8_t* live;  ///< A bit for each cell, lowest first. The others are at rest.
  double dt;
  Taps taps;
  Line source;
  Lines lines;
  TapePlace tape;
  Parities* parities;  ///< Its tile's.
};

/// A step's transpose has two parts. The pointwise one gives the adjoint of each cell's stencil
/// sum, and the gather adds that to the first state's with the taps mirrored.
///
/// An adjoint may be large and slow beside a fast wave, so that a gradient's terms cancel. So each
/// is two doubles, a value and its rounding error.
struct Reverse {
  struct Part {
    std::ptrdiff_t start;  ///< The offset at which it is while the window is at its start.
    Interval cells;        ///< Those that it works on.
    const std::uint8_t* live;
    Moment moment;
  };
  Part pointwise;
  Part gather;
  double* window;            ///< Gets `count` values of the pointwise part, and 0 beyond its cells.
  std::ptrdiff_t to_errors;  ///< From a value in a window to its error.
  std::ptrdiff_t count;
  Taps taps;    ///< From a place in the window, to values that are there by then.
  double norm;  ///< The sum of their weights' magnitudes.
  double dt;
  const Line* parameters;
  double* const* adjoints;   ///< For each state.
  double* const* errors;     ///< Theirs.
  double* const* gradients;  ///< For each parameter.
  double* const* gradient_errors;
  TapePlace tape;
  Parities* parities;  ///< Its tile's.
};

/// A receiver's cells in one plane: see patches.hpp.
struct Patch {
  std::ptrdiff_t first;
  std::ptrdiff_t last;
  double share;  ///< Its plane's.
  /// Where its rows' shares are. Those of its columns follow, as they lie in a row's cache lines.
  std::size_t shares;
  int rows;
  int columns;  ///< 1, or twice the radius.
  std::uint32_t receiver;
  std::uint32_t number;  ///< In the order of the receivers' sums.
};

struct PatchList {
  const Patch* begin;
  const Patch* end;
  const double* shares;
  std::ptrdiff_t row;  ///< From one row to the next.
};

/// What the receivers add to the first state's adjoint in one step.
struct Seeding {
  PatchList list;
  const Sample* seeds;  ///< For each receiver.
  Interval cells;       ///< No others are added to.
  const std::uint8_t* live;
  double* adjoint;
  double* errors;  ///< Null unless the adjoint is wide.
  Parities* parities;
};

enum class Arithmetic : std::uint8_t { wide, plain };

struct Kernels {
  void (*advance)(const Stretch& stretch);
  /// Leaves the state as it was, so advance() follows it.
  void (*advance_tangent)(const Stretch& stretch, const Lines& tangent);
  void (*reverse)(const Reverse& reverse, Arithmetic arithmetic);
  /// Writes each patch's part of its receiver's value.
  void (*note)(const PatchList& list, const double* field, double* noted);
  void (*seed)(const Seeding& seeding);
  std::ptrdiff_t (*tape_lines)(std::uint64_t wanted);
  /// Whether the model says that its step is linear with no constant term, and starts from 0.
  bool homogeneous;
};

}  // namespace adhex::model::stencil
