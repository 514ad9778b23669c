// What a stencil model's kernels work on: a stretch of cells that follow each other in memory.
// Every pointer is to the value for the stretch's first cell.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace adhex::model::stencil {

/// Stretches start and end at multiples of this many cells, whatever the width of a vector.
inline constexpr std::ptrdiff_t group = 32;

/// Cell i has data[i & wrap], so that a uniform value needs only one vector.
struct Line {
  const double* data;
  std::ptrdiff_t wrap;
};

/// The sum over the taps t of weights[t] * values[t][i], in that order.
struct Gather {
  const double* const* values;
  const double* weights;
  std::size_t taps;
};

struct Stretch {
  std::ptrdiff_t count;
  const std::uint8_t* live;  ///< A bit for each cell, lowest first. The others get 0.
  double dt;
  Gather stencil;
  Line source;
  const Line* parameters;
  double* const* states;  ///< Or in reverse, their adjoints. All but the first change in place.
  double* next;           ///< The first state after the step; in reverse, the stencil's adjoint.

  /// Null unless the step is recorded. For each group of cells it has tape_lines groups of values:
  /// the step's inputs unless it is linear, then its derivatives by each wanted parameter.
  double* tape;
  std::ptrdiff_t tape_lines;
  std::uint64_t wanted;      ///< A bit for each parameter that is differentiated.
  double* const* gradients;  ///< For each parameter.
};

/// The same step's change along a direction.
struct Change {
  Gather stencil;
  const Line* parameters;
  double* const* states;
  double* next;
};

struct Kernels {
  void (*advance)(const Stretch& stretch);
  void (*advance_tangent)(const Stretch& stretch, const Change& change);
  /// The transpose of advance() but for the stencil, which then needs gather().
  void (*retreat)(const Stretch& stretch);
  /// Adds the stencil to the first state.
  void (*gather)(const Stretch& stretch);
  std::ptrdiff_t (*tape_lines)(std::uint64_t wanted);
};

}  // namespace adhex::model::stencil
