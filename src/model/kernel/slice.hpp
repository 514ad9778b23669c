// What a kernel is told. It takes one slice, a few rows of one plane, through one step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/kernel/run.hpp"

namespace adhex::model {

/// One number for each cell, at values[offset & mask]. A uniform one is a single line.
struct CellValues {
  const double* values;
  std::size_t mask;
};

struct CellParameterArrays {
  CellValues value;
  CellValues change;    ///< Along the tangent's direction.
  double* sensitivity;  ///< Null unless it is differentiated.
};

/// A block's arrays. Field i of a vector starts at i * stride.
struct Arrays {
  std::ptrdiff_t stride = 0;
  std::ptrdiff_t next_y = 0;
  double dt = 0;
  double threshold = 0;
  double* state = nullptr;
  double* tangent = nullptr;
  double* adjoint = nullptr;  ///< Times each cell's rate, which makes the step's K symmetric again.
  const double* distinct_rates = nullptr;  ///< See Rates.
  const std::uint32_t* rate_places = nullptr;
  const double* coefficients = nullptr;
  const double* coefficient_changes = nullptr;
  double* sensitivities = nullptr;  ///< A Tensor for each element.
  const CellParameterArrays* parameters = nullptr;
};

struct Range {
  int begin = 0;
  int end = 0;

  bool contains(int i) const { return static_cast<unsigned>(i - begin) < 0U + (end - begin); }
};

/// A share of the plane that the wavefront will reach next, to be fetched from memory meanwhile.
struct Lookahead {
  std::span<const Run> runs;
  Range rows;
  int skipped;  ///< Bytes for each row of a run, which earlier slices fetch.
  int pace;     ///< Bytes of a field to fetch for each row that is computed.
};

/// One step's place on the tape. "Gates" are all states but the voltage. Where they are rewound,
/// the round's steps share one copy of them: it is recorded after the last step, and is taken back.
struct Tape {
  double* voltage = nullptr;  ///< Before the step.
  double* gates = nullptr;
  bool last = false;  ///< Whether the step ends the round.
};

struct Slice {
  int tile;
  int x;
  int step;  ///< Within the round.
  std::span<const Run> runs;
  std::span<const Run> next_runs;  ///< Those at x + 1.
  Range rows;
  int box_row;  ///< The box's lowest row, where nothing is carried in.

  /// The forward step changes only cells in these rows whose rate is above bars[z]. So a ghost that
  /// the step cannot compute keeps a sound value, and no bit depends on a stale one.
  Range live_rows;
  const double* bars;

  /// The carries, and the forcing, have `tile_rows` rows from `tile_row` for each pencil.
  int tile_row;
  int tile_rows;
  void* x_carries;
  void* y_carries;  ///< One for each pencil, from tile to tile.
  void* z_carries;  ///< For one pencil at a time.
  void* products;   ///< K v on one strip.
  Lookahead lookahead;

  const double* forcing = nullptr;
  std::ptrdiff_t forcing_stride = 0;  ///< From pencil to pencil. It is 0 if all is zero.
  Tape tape;
};

/// A cell of a slice whose voltage rose through the threshold.
struct Crossing {
  int y;
  int z;
  double before;
  double after;
  double before_change;
  double after_change;
};

/// Writes the crossings from `crossings` on, and returns their end.
using AdvanceKernel = Crossing* (*)(const Arrays&, const Slice&, Crossing* crossings);
using ReverseKernel = void (*)(const Arrays&, const Slice&);

/// One cell model on one instruction set. The first two need all of its parameters uniform,
/// differentiate none, and rewind the gates if the model allows it.
struct Kernels {
  AdvanceKernel advance_uniform;
  ReverseKernel reverse_uniform;
  AdvanceKernel advance;
  ReverseKernel reverse;
  AdvanceKernel advance_tangent;
};

}  // namespace adhex::model
