// Approximate solutions of (M + L) u = b, where M is diagonal and L joins each cell to its six
// neighbours. A fit preconditions its steps with them.
//
// Chebyshev's iteration needs no sums, so a whole solution is one list of ops, and is linear and
// symmetric in b. This is the blocks' side; sweeps.hpp makes the lists.
#pragma once

#include <span>

#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// The registers of the system in hand. None is kept.
inline const char* const solution_name = "smoother.u";
inline const char* const source_name = "smoother.b";
inline const char* const change_name = "smoother.change";  ///< Of u, in the last sweep.
inline const char* const mass_name = "smoother.mass";      ///< Infinite where u must stay 0.
inline const char* const pivot_name = "smoother.pivot";    ///< What divides a cell's residual.
inline const char* const links_name = "smoother.links";    ///< L, with six values for each cell.
/// Their size, in owned vectors.
inline constexpr int smoother_vectors = 11;

/// The sum of 1 / spacing^2 over an inner cell's neighbours.
double neighbourhood(const Grid& grid);

/// Writes L from each padded cell's stiffness towards the three cells that follow it, and the
/// pivots of M + L. With `fibres`, a link between two of opposite signs joins u to -u.
void set_links(const Values& stiffness, std::span<const Values> fibres, const Cells& cells,
               Registers& registers);

/// `padded` is u with its ghosts.
void sweep(const Sweep& op, const Values& padded, Registers& registers);

}  // namespace adhex::fit
