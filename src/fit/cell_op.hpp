// Arithmetic on registers, cell by cell. Trust and error bars are made of it, and of blurs.
#pragma once

#include <cmath>
#include <string>
#include <variant>
#include <vector>

#include "base/hash.hpp"
#include "fit/patches.hpp"
#include "fit/settings.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

class Registers;

struct Multiple {
  double factor = 1;
  std::string name;
  ADHEX_FIELDS(factor, name)
};

/// Writes a constant plus multiples of registers. `into` may be among them, as in the next two.
struct Combine {
  std::string into;
  std::vector<Multiple> multiples;
  double constant = 0;
  ADHEX_FIELDS(into, multiples, constant)
};

struct Pair {
  enum Function : std::uint8_t { product, least, quotient };
  std::string into;
  Function function = product;
  std::string left;
  std::string right;
  ADHEX_FIELDS(into, function, left, right)
};

/// Changes a register in place. A blur can undershoot, so the root, the saturation and the share
/// take a negative value for 0.
struct Map {
  enum Function : std::uint8_t {
    square,
    root,
    log_size,    ///< Of the magnitude, which is taken to be a millionth or more.
    saturation,  ///< x / (1 + x)
    share,       ///< x, but at most 1.
    positive,    ///< 1 above 0, and else 0.
    known,       ///< 0 for NaN, and else 1.
  };
  Function function = square;
  std::string name;
  ADHEX_FIELDS(function, name)
};

inline double seeded_sign(std::uint64_t seed, std::uint64_t place) {
  return seeded_uniform(seed, place) < 0 ? -1 : 1;
}

/// A Walsh function of the member. Over each 8 members those from 1 to 7 have a mean of 0 and don't
/// correlate, and over 16 so do those up to 15. Random numbers would need far more members.
inline double balanced_sign(int member, int function) {
  return std::popcount(static_cast<unsigned>(member & function)) % 2 == 0 ? 1 : -1;
}

/// About normal with a deviation of 1, and never beyond 3.5.
inline double seeded_normal(std::uint64_t seed, std::uint64_t place) {
  double sum = 0;
  for (std::uint64_t part = 0; part < 4; ++part) sum += seeded_uniform(seed, 4 * place + part);
  return sum * std::sqrt(0.75);
}

/// Writes the seeded_sign() of each cell's place in the grid.
struct Scatter {
  std::string into;
  std::uint64_t seed = 0;
  ADHEX_FIELDS(into, seed)
};

/// Writes the levels that the targets of an unknown have. It is no fibre.
struct TakeLevels {
  Unknown unknown;
  std::string into;
  ADHEX_FIELDS(unknown, into)
};

/// Writes the loss's derivative by a turn of each fibre about an axis, which their signs leave
/// alone.
struct TakeTorque {
  Unknown fibre;
  int axis = 0;
  std::string into;
  ADHEX_FIELDS(fibre, axis, into)
};

/// Replaces each of several fields' curvatures by its marginal one. See marginal.hpp.
struct Marginalise {
  std::vector<std::string> curvatures;
  std::vector<int> parts;             ///< For each of those fields.
  std::vector<std::string> products;  ///< The lower triangle, over all parts.
  ADHEX_FIELDS(curvatures, parts, products)
};

/// Writes 0 in the cells that are near one of the patches, and 1 in the others.
struct MarkBeyond {
  std::string into;
  Patches patches;
  ADHEX_FIELDS(into, patches)
};

using CellOp =
    std::variant<Combine, Pair, Map, Scatter, TakeLevels, TakeTorque, Marginalise, MarkBeyond>;

void apply(const CellOp& op, const Cells& cells, Registers& registers);

}  // namespace adhex::fit
