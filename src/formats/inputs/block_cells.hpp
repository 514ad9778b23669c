// The cells that a block's pieces have values for.
#pragma once

#include "model/equation.hpp"

namespace adhex::formats {

inline int ghost_depth(const model::Problem& problem) {
  return equation_of(problem).info().radius * problem.round_steps;
}

inline Cells block_cells(const model::Problem& problem, BlockId block, const Bytes& mask) {
  return {problem.grid, problem.partition().box(block), ghost_depth(problem), mask};
}

}  // namespace adhex::formats
