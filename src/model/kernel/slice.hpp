// What a kernel is told. It takes one slice, a few rows of one plane, through one step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/band/grazes.hpp"
#include "model/kernel/line.hpp"
#include "model/kernel/parities.hpp"
#include "model/voltage_grain.hpp"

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
struct RingKernels;
struct Slice;
struct Range;

/// What is left to fetch of a Lookahead.
struct Fetches {
  const Line* next = nullptr;
  const Line* end = nullptr;
  int wait = 1;  ///< The lines to compute until the next is fetched.
  int pace = 1;
  int count = 0;        ///< Of the arrays.
  int coupled = 0;      ///< The first so many are fetched one plane further on.
  int taped_count = 0;  ///< Of the states on the tape.
  const double* taped = nullptr;
  std::ptrdiff_t taped_stride = 0;
  const double* coefficients = nullptr;
  const double* arrays[12];  ///< Where each has the plane.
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
  InflowKernel reverse;       ///< It also adds to the sensitivities.
  InflowKernel reverse_anew;  ///< The same for a slice that `begins_sums`.
  InflowKernel above_live;    ///< In reverse, for the visited lines after the live ones.
  /// These two do all of a Portion::elements, and `at_seam` stands in for the first five in a
  /// Portion::cells.
  void (*forward_elements)(const Arrays&, const Slice&);
  void (*reverse_elements)(const Arrays&, const Slice&);
  InflowKernel at_seam;
};

/// The fields of each cell's Conduction: see tissue.hpp.
struct TissueArrays {
  const double* along = nullptr;    ///< And then `across`.
  const double* fibres = nullptr;   ///< Their fibre_fields(),
  std::ptrdiff_t fibre_stride = 0;  ///< so far apart.
  bool layered = false;             ///< Whether those have one row, which all rows share.
  /// Whether `sums` are by the members of each cell's D, or else see by_conductivities().
  bool sums_tensors = false;
  int rows_in_element = 2;
  double scales[tensor_members]{};
  const double* changes = nullptr;  ///< Of the members of each cell's D, along a tangent.
  double* sums = nullptr;           ///< Over the steps that have been reversed since a fold.
};

/// A block's arrays. Field i of a vector starts at i * stride.
struct Arrays {
  std::ptrdiff_t stride = 0;
  int states = 0;
  Form form = Form::solid;
  InflowKernels inflows{};
  const RingKernels* rings = nullptr;
  double dt = 0;
  double threshold = 0;
  NearThreshold near{threshold, threshold};
  VoltageGrain grain{};
  double mean_square = 0;  ///< The q of diffusion.hpp.
  double* state = nullptr;
  double* tangent = nullptr;
  double* adjoint = nullptr;  ///< Times each cell's rate, which makes the step's K symmetric again.
  const double* distinct_rates = nullptr;  ///< See Rates.
  TissueArrays tissue{};
  /// A record for each line. Null if the block is lean, and its Rings build them.
  const double* coefficients = nullptr;
  const CellParameterArrays* parameters = nullptr;

  [[gnu::always_inline]] int sum_fields() const {
    return tissue.sums_tensors ? record_lines(form) : 2;
  }
};

struct Range {
  int begin = 0;
  int end = 0;

  int size() const { return end - begin; }
  bool contains(int i) const { return static_cast<unsigned>(i - begin) < 0U + (end - begin); }
};

/// A share of the plane that the wavefront will reach next, to be fetched from memory meanwhile. Of
/// what that plane's elements read at their corners, it is the plane after it that is new.
struct Lookahead {
  const Line* lines = nullptr;
  Range share;
  std::ptrdiff_t start = 0;       ///< Of that plane, in a field.
  const double* taped = nullptr;  ///< In reverse, the tape's first line to fetch.
  std::ptrdiff_t taped_stride = 0;
  int taped_fields = 0;
  bool of_tissue = true;  ///< Whether to fetch the tissue, and the state or the tape.
  bool of_adjoint = false;
};

/// Where a plane has its states, in the block or in a ring.
struct PlaneState {
  double* voltage = nullptr;
  const double* next_x = nullptr;  ///< What Corners::next_x and next_xy count from.
  std::ptrdiff_t stride = 0;       ///< From state to state.
};

/// Some lines of a plane, where a tape packs them.
struct TapedLines {
  double* first = nullptr;
  std::ptrdiff_t stride = 0;  ///< From field to field.
};

/// Where a slab meets a seam (see cuts.hpp), a slice is visited twice: first for its elements, and
/// later for its cells.
enum class Portion : std::uint8_t { whole, elements, cells };

/// The parities of some lines of the state before a step, at their last use in reverse.
struct NotedStates {
  Range lines;
  SpreadParity voltage;
  SpreadParity gates;
};

struct Slice {
  int strip;
  int x;
  int step;  ///< Within the round.
  Range rows;

  std::ptrdiff_t start;  ///< Of the plane, in a field.
  const Line* lines;
  /// Places in the list. The forward step changes only the live lines, so a ghost that it cannot
  /// compute keeps a sound value. Those before them are corners of their elements, and those after
  /// them the upper corners: no element of these is computed.
  Range visited;
  Range live;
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
  PlaneState before;
  double* after = nullptr;  ///< The voltage that a forward step writes, with the same stride.
  double* taped =
      nullptr;  ///< If it records the voltage before it: where, by the place in the list.
  /// These two have a Tensor's record for each line, by its place in a field,
  const double* coefficients = nullptr;
  const double* coefficient_changes = nullptr;
  double* sums = nullptr;  ///< and the derivatives by them by its place in the list.
  /// Whether the sums of the visited lines up to live.end hold anything, and count as zero. Its
  /// visit has to write them.
  bool begins_sums = false;
  NotedStates* noted = nullptr;  ///< A reverse step may fill it in, and so spare a second read.
  Parities* parities = nullptr;  ///< Its strip's.
  const VoltageGrain* grain = nullptr;  ///< If this step rounds the voltage.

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
/// Writes the state before each of a few steps, from the first one's and the others' voltages. It
/// adds all that it writes to the `parity`. `start` is that of the lines' plane.
using GateKernel = void (*)(const Arrays&, std::ptrdiff_t start, std::span<const Line> lines,
                            TapedLines tape, std::span<const PlaneState> states,
                            SpreadParity& parity);

/// One cell model on one instruction set. The first three need all of its parameters uniform, and
/// differentiate none.
struct Kernels {
  AdvanceKernel advance_uniform;
  ReverseKernel reverse_uniform;
  GateKernel gates_uniform;
  AdvanceKernel advance;
  ReverseKernel reverse;
  GateKernel gates;  ///< Both are null for a large model, whose voltage is cheap beside its gates.
  AdvanceKernel advance_tangent;
};

}  // namespace adhex::model
