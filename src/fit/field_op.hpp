// Arithmetic on registers, which every block does for its own cells. Sums are exact or in an order
// that the job fixes, so no bit depends on where a block is.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/exact_sum.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

/// Forgets registers. One that does not exist is passed over.
struct Drop {
  std::vector<std::string> names;
  ADHEX_FIELDS(names)
};

using FieldOp = std::variant<Drop>;

/// The register, if any, whose ghosts the op reads.
std::optional<std::string> reads_ghosts_of(const FieldOp& op);

/// Does the op on one block, and returns that block's share of its sums. `padded` is the register
/// that reads_ghosts_of() names, with its ghosts filled.
std::vector<ExactSum> apply(const FieldOp& op, const Cells& cells, Fields& registers,
                            const Values& padded);

}  // namespace adhex::fit
