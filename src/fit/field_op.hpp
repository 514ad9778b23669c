// Arithmetic on registers, which every block does for its own cells. Sums are exact or in an order
// that the job fixes, so no bit depends on where a block is. registers.hpp names the registers.
//
// An op on an unknown acts on each of its components, and adds up their sums.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/packed_sums.hpp"
#include "fit/regulariser.hpp"
#include "fit/settings.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

class Registers;

/// Forgets registers. One that does not exist is passed over.
struct Drop {
  std::vector<std::string> names;
  ADHEX_FIELDS(names)
};

struct Copy {
  std::string from;
  std::string to;
  ADHEX_FIELDS(from, to)
};

/// Writes the levels and the targets of the first guess, within the bounds.
struct Start {
  Unknown unknown;
  ADHEX_FIELDS(unknown)
};

/// Sums, for each region in turn, a register and the number 1. With no regions all cells are one.
struct SumRegions {
  std::string name;
  int regions = 0;
  std::optional<std::string> times;  ///< Another register, which multiplies the first.
  ADHEX_FIELDS(name, regions, times)
};

/// Sums what an Extent is made from, over the cells' positions.
struct SumPlaces {
  enum Sum : std::uint8_t { count, x, y, z, square, neighbourhood, sums };
  ADHEX_FIELDS()
};

/// Writes a register with one value for each region.
struct FillRegions {
  std::string name;
  Values values;
  ADHEX_FIELDS(name, values)
};

/// Writes the smoother's u: how far the levels are from those of the first guess.
struct Deviate {
  Unknown unknown;
  ADHEX_FIELDS(unknown)
};

/// Writes the targets from the levels, or if `blurred` from the first guess's plus the smoother's
/// u.
struct Expand {
  Unknown unknown;
  bool blurred = false;
  ADHEX_FIELDS(unknown, blurred)
};

/// Writes the smoother's u: the misfit's slopes, from the targets' gradients.
struct Chain {
  Unknown unknown;
  ADHEX_FIELDS(unknown)
};

/// Writes the slopes, and sums the regulariser. The misfit's part comes from the targets'
/// gradients, or if `blurred` is the smoother's u.
struct Differentiate {
  Unknown unknown;
  Term term;
  bool blurred = false;
  ADHEX_FIELDS(unknown, term, blurred)
};

/// Writes the Iterates of an evaluation. Sums products of its slopes g, and of the changes s of the
/// levels and y of the slopes since the evaluation `previous`; then the levels, the slopes, and the
/// cells on a bound.
struct Record {
  enum Sum : std::uint8_t { sg, sy, ss, yy, free_gg, level, slope, on_bound, sums };
  Unknown unknown;
  int evaluation = 0;
  int previous = 0;
  ADHEX_FIELDS(unknown, evaluation, previous)
};

/// The last accepted evaluations, oldest first. Each but the last begins a pair (s, y). From them
/// a cell gets its own first estimate of the inverse curvature:
///
///   D = sqrt((s_floor + sum of weight s^2) / (y_floor + sum of weight y^2))
struct Memory {
  std::vector<int> evaluations;
  Values weights;  ///< For each pair.
  double s_floor = 1;
  double y_floor = 1;
  ADHEX_FIELDS(evaluations, weights, s_floor, y_floor)
};

/// With the newest slopes as a last y, sums s_i . y_j and then y_i . D y_j, each for all i <= j in
/// C order. A cell that is held at a bound counts for nothing.
struct Products {
  Unknown unknown;
  Memory memory;
  ADHEX_FIELDS(unknown, memory)
};

/// A change of the levels: lift + sum of by_s s + D sum of by_y y, with y as in Products. Each
/// unknown takes the lift with its own sign.
struct Direction {
  Values by_s;
  Values by_y;
  double lift = 0;
  ADHEX_FIELDS(by_s, by_y, lift)
};

/// Writes the levels that lie `length` along a direction from the newest evaluation, within bounds.
struct Move {
  Unknown unknown;
  Memory memory;
  Direction direction;
  double length = 1;
  double shift = 0;         ///< Is added to the direction in every cell.
  std::optional<int> step;  ///< The evaluation whose step_name() registers are added to it.
  ADHEX_FIELDS(unknown, memory, direction, length, shift, step)
};

/// Writes the smoother's b = sum of by_y y, its M = `mass` / D and u = 0, for one component.
struct Pose {
  Unknown unknown;
  std::string component;
  Memory memory;
  Values by_y;
  double mass = 1;
  ADHEX_FIELDS(unknown, component, memory, by_y, mass)
};

/// Writes the smoother's L: the Hessian of the quadratic that touches the regulariser from above
/// at the levels.
struct Stiffen {
  Unknown unknown;
  Term term;
  ADHEX_FIELDS(unknown, term)
};

/// Blurs the smoother's u, much as a Gaussian whose deviation is `width` mm would. It has exchanges
/// of its own, so a block takes it through a Blurring, and not through apply().
struct Blur {
  double width = 0;
  ADHEX_FIELDS(width)
};

/// Changes the smoother's u by `momentum` times its last change, plus `gain` times Jacobi's.
struct Sweep {
  double momentum = 0;
  double gain = 1;
  ADHEX_FIELDS(momentum, gain)
};

/// Writes the smoother's u: the register `from`, less a share of u.
struct Subtract {
  std::string from;
  double share = 1;
  ADHEX_FIELDS(from, share)
};

/// Sums y_i . step for each pair, where the step is in the step_name() registers of an evaluation.
struct StepProducts {
  Unknown unknown;
  Memory memory;
  int step = 0;
  ADHEX_FIELDS(unknown, memory, step)
};

/// Sums the loss's derivative by a rotation vector of all fibres, from an evaluation's Iterates.
struct SumTorque {
  Unknown fibre;
  int evaluation = 0;
  ADHEX_FIELDS(fibre, evaluation)
};

/// Changes each fibre's levels f to the direction of f + by x f.
struct Rotate {
  Unknown fibre;
  Point by{};
  ADHEX_FIELDS(fibre, by)
};

/// The unknowns that together make up the conductivity tensor. turn.hpp explains the ops on them.
struct Anisotropy {
  Unknown fibre;
  Unknown along;
  Unknown across;
  ADHEX_FIELDS(fibre, along, across)
};

/// Sums the cells whose `across` is over `ratio` times their `along`.
struct CountCrossed {
  Anisotropy of;
  double ratio = 1;
  ADHEX_FIELDS(of, ratio)
};

/// Turns the levels of crossed cells: about the grid's thinnest axis, or towards it.
struct TurnLevels {
  Anisotropy of;
  bool through_wall = false;
  ADHEX_FIELDS(of, through_wall)
};

/// Turns the targets of those crossed cells whose conduction that leaves as it is.
struct TurnTargets {
  Anisotropy of;
  ADHEX_FIELDS(of)
};

/// Writes the levels of the first guess plus the register `by`, within the bounds, and drops that.
struct Displace {
  Unknown unknown;
  std::string by;
  ADHEX_FIELDS(unknown, by)
};

/// Sums the regulariser of an unknown, and its cells on a bound. Of a fibre it reads the targets.
struct Appraise {
  enum Sum : std::uint8_t { penalty, on_bound, sums };
  Unknown unknown;
  Term term;
  ADHEX_FIELDS(unknown, term)
};

/// Writes a short register that is the same in every block.
struct Write {
  std::string name;
  Values values;
  ADHEX_FIELDS(name, values)
};

/// Sums each entry of a short register.
struct SumEntries {
  std::string name;
  ADHEX_FIELDS(name)
};

/// Adds the products of one beat's signatures, with a weight for each cell. See signatures.hpp.
struct AddSignatures {
  std::string times;  ///< The beat's activation times.
  std::string weights;
  bool has_traces = false;
  std::vector<Unknown> unknowns;
  std::map<std::string, double> uniform;  ///< The parameters that are no registers.
  std::vector<std::string> products;      ///< As in a Marginalise.
  bool of_directions = false;  ///< Whether a lone fibre takes the front's direction instead.
  ADHEX_FIELDS(times, weights, has_traces, unknowns, uniform, products, of_directions)
};

/// Writes the square of the slope of an electrode's lead field, but for a factor.
struct SquareLeadSlopes {
  std::string into;
  std::optional<std::string> field;  ///< The register that has it, unless it is that of a point.
  Point position{};
  double radius = 0;
  ADHEX_FIELDS(into, field, position, radius)
};

/// Writes a register's slope along an axis, from those neighbours that are not NaN.
struct TakeSlopes {
  std::string name;
  int axis = 0;
  std::string into;
  ADHEX_FIELDS(name, axis, into)
};

/// Sums, for each row of a table that one block holds, words with a bit for each value that is not
/// NaN.
struct ListKnown {
  static constexpr int word_bits = 32;
  std::string name;
  int rows = 0;
  int columns = 0;
  ADHEX_FIELDS(name, rows, columns)

  std::size_t word_of(int row, int column) const {
    return static_cast<std::size_t>(row) * (columns / word_bits + 1) + column / word_bits;
  }
  bool is_known(const Values& sums, int row, int column) const {
    return (static_cast<std::uint32_t>(sums[word_of(row, column)]) >> column % word_bits & 1U) != 0;
  }
};

/// Adds a number to all levels of an unknown that is no fibre, within the bounds.
struct ShiftLevels {
  Unknown unknown;
  double by = 0;
  ADHEX_FIELDS(unknown, by)
};

/// Sets a register to 0 in the cells whose time lies in no span. One without a time is left.
struct KeepWithin {
  std::string name;
  std::string times;
  Values spans;  ///< The start and the end of each, in rising order.
  ADHEX_FIELDS(name, times, spans)
};

/// Sums, for each bin of the grid, a field's logarithm and the directions of one beat's fronts. See
/// bearings.hpp.
struct SumBearings {
  std::string times;
  std::string field;
  std::vector<std::string> fibres;  ///< Their three parts, or none if they are uniform.
  Index bin{};                      ///< In cells.
  ADHEX_FIELDS(times, field, fibres, bin)
};

/// Sums the normal equations of one beat's residuals on the delays that an anisotropy would give.
struct RegressOnBearings {
  std::string times;
  std::vector<std::string> fibres;
  std::string weights;  ///< These two are each cell's share of the recorded points'.
  std::string weighted_residuals;
  double start = 0;  ///< ms. That of the beat's first front.
  ADHEX_FIELDS(times, fibres, weights, weighted_residuals, start)
};

using FieldOp =
    std::variant<Drop, Copy, Start, SumRegions, FillRegions, Expand, Differentiate, Record,
                 Products, Move, SumPlaces, Deviate, Chain, Pose, Stiffen, Blur, Sweep,
                 StepProducts, SumTorque, Rotate, CountCrossed, TurnLevels, TurnTargets, Displace,
                 Appraise, Write, SumEntries, Subtract, AddSignatures, SquareLeadSlopes, TakeSlopes,
                 ListKnown, KeepWithin, ShiftLevels, SumBearings, RegressOnBearings>;

/// The registers whose ghosts the op reads.
std::vector<std::string> reads_ghosts_of(const FieldOp& op);

/// Does the op on one block, and returns that block's share of its sums. `padded` has the registers
/// that reads_ghosts_of() names, with their first layer of ghosts filled.
PackedSums apply(const FieldOp& op, const Cells& cells, Registers& registers, Fields padded);

}  // namespace adhex::fit
