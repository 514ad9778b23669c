// What a kernel is told. It takes one slice, a few rows of one plane, through one step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/band/grazes.hpp"
#include "model/kernel/line.hpp"
#include "model/kernel/parities.hpp"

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

struct Arrays;
struct Slice;
struct Range;

/// What is left to fetch of a Lookahead, and where each array has its plane.
struct Fetches {
  const Line* next = nullptr;
  const Line* end = nullptr;
  int wait = 1;  ///< The lines to compute until the next is fetched.
  int pace = 1;
  int gate_count = 0;
  const double* coupled = nullptr;
  const double* gates = nullptr;
  const double* coefficients = nullptr;
  const double* sensitivities = nullptr;
  const double* taped_gates = nullptr;  ///< At the next line.
  std::ptrdiff_t stride = 0;            ///< From gate to gate,
  std::ptrdiff_t taped_stride = 0;      ///< and the same on the tape.
};

/// What a slice's batches of lines leave for the next ones.
struct Progress {
  alignas(line_bytes) double z_carry[4 * line_width]{};
  Fetches fetches;
};

/// Writes the inflow of each vector of a batch, which is followed by its change if there is one.
using InflowKernel = void (*)(const Arrays&, const Slice&, Range batch, Progress&, double* inflows);

/// For one form and one instruction set.
struct InflowKernels {
  InflowKernel forward;
  InflowKernel tangent;
  InflowKernel reverse;     ///< It also adds to the sensitivities.
  InflowKernel above_live;  ///< In reverse, for the visited lines after the live ones.
  /// These two do all of a Portion::elements, and `at_seam` stands in for the first four in a
  /// Portion::cells.
  void (*forward_elements)(const Arrays&, const Slice&);
  void (*reverse_elements)(const Arrays&, const Slice&);
  InflowKernel at_seam;
};

/// A block's arrays. Field i of a vector starts at i * stride.
struct Arrays {
  std::ptrdiff_t stride = 0;
  int states = 0;
  long bx = 1, bc = 1;
  Form form = Form::solid;
  InflowKernels inflows{};
  double dt = 0;
  double threshold = 0;
  NearThreshold near{threshold, threshold};
  double voltage_shift = 0;  ///< See model/grain.hpp.
  double mean_square = 0;    ///< The q of diffusion.hpp.
  double* state = nullptr;
  double* tangent = nullptr;
  double* adjoint = nullptr;  ///< Times each cell's rate, which makes the step's K symmetric again.
  const double* distinct_rates = nullptr;  ///< See Rates.
  const double* coefficients = nullptr;
  const double* coefficient_changes = nullptr;
  double* sensitivities = nullptr;  ///< A Tensor for each element.
  const CellParameterArrays* parameters = nullptr;
};

struct Range {
  int begin = 0;
  int end = 0;

  int size() const { return end - begin; }
  bool contains(int i) const { return static_cast<unsigned>(i - begin) < 0U + (end - begin); }
};

/// A share of the plane that the wavefront will reach next, to be fetched from memory meanwhile.
struct Lookahead {
  const Line* lines = nullptr;
  Range share;
  int pace = 1;              ///< The lines that are computed for each one that is fetched.
  std::ptrdiff_t start = 0;  ///< Of that plane, in a field.
  std::ptrdiff_t taped = 0;  ///< From the slice's plane to that one, on the tape.
};

/// One step's place on the tape, at the slice's plane. "Gates" are all states but the voltage.
/// Where they are rewound, the round's steps share one copy of them: it is recorded after a line's
/// last step, and is taken back.
struct TapePlace {
  double* voltage = nullptr;  ///< Before the step.
  double* gates = nullptr;
  int rewound_gates = 0;
  std::ptrdiff_t stride = 0;        ///< From gate to gate.
  std::ptrdiff_t next_x = 0;        ///< From the slice's first line to its like in the next plane,
  std::ptrdiff_t after_next_x = 0;  ///< and in the one after it.
};

/// Where a slab meets a seam (see cuts.hpp), a slice is visited twice: first for its elements, and
/// later for its cells.
enum class Portion : std::uint8_t { whole, elements, cells };

struct Slice {
  int strip;
  int x;
  int step;  ///< Within the round.
  Range rows;

  std::ptrdiff_t start;  ///< Of the plane, in a field.
  const Line* lines;
  const Corners* taped;
  /// Places in the list. The forward step changes only the live lines, so a ghost that it cannot
  /// compute keeps a sound value. Those before them are corners of their elements, and those after
  /// them the upper corners: no element of these is computed.
  Range visited;
  Range live;
  Range live_next;                 ///< Those that the round's next step changes too.
  const std::uint8_t* live_lanes;  ///< By Line::z.

  std::uint32_t first_place;  ///< The Line::place with which x_carries and forcing begin.
  std::uint32_t places;       ///< How many they have.
  void* x_carries;
  void* y_carries;                 ///< For one full row.
  SpreadParity* x_carries_parity;  ///< A running one.
  Lookahead lookahead;
  Portion portion = Portion::whole;
  /// Unless it is whole: for each line of the list, what the plane's own elements add to K v.
  double* from_above = nullptr;

  const double* forcing = nullptr;  ///< Null if all is zero. With a tangent, its changes follow it.
  TapePlace tape;
  Parities* parities = nullptr;  ///< Its strip's.
  bool rounds_voltage = false;   ///< By Arrays::voltage_shift.

  [[gnu::always_inline]] std::span<const Line> lines_in(Range range) const {
    return {lines + range.begin, lines + range.end};
  }
};

/// A cell of a slice whose voltage rose through the threshold, or began the step near it.
struct Crossing {
  std::uint32_t place;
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
