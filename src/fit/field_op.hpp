// Arithmetic on registers, which every block does for its own cells. Sums are exact or in an order
// that the job fixes, so no bit depends on where a block is. registers.hpp names the registers.
//
// An op on an unknown acts on each of its components, and adds up their sums.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/exact_sum.hpp"
#include "fit/settings.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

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

/// Writes a register with one value for each region.
struct FillRegions {
  std::string name;
  Values values;
  ADHEX_FIELDS(name, values)
};

/// Writes the targets from the levels.
struct Expand {
  Unknown unknown;
  ADHEX_FIELDS(unknown)
};

/// Writes the slopes, from the targets' gradients and the regulariser, and sums the regulariser.
struct Differentiate {
  Unknown unknown;
  Regulariser regulariser = Regulariser::smoothness;
  double cell_weight = 0;
  ADHEX_FIELDS(unknown, regulariser, cell_weight)
};

/// Writes the Iterates of an evaluation. Sums products of its slopes g, and of the changes s of the
/// levels and y of the slopes since the evaluation `previous`.
struct Record {
  enum Sum : std::uint8_t { sg, sy, ss, yy, free_gg, sums };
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
  ADHEX_FIELDS(unknown, memory, direction, length)
};

using FieldOp = std::variant<Drop, Copy, Start, SumRegions, FillRegions, Expand, Differentiate,
                             Record, Products, Move>;

/// The registers whose ghosts the op reads.
std::vector<std::string> reads_ghosts_of(const FieldOp& op);

/// Does the op on one block, and returns that block's share of its sums. `padded` has the registers
/// that reads_ghosts_of() names, with their ghosts filled.
std::vector<ExactSum> apply(const FieldOp& op, const Cells& cells, Fields& registers,
                            Fields padded);

}  // namespace adhex::fit
