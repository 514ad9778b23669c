// The single-rank reference for a stencil model: wrapped indices, a list of neighbours for each
// cell, and a transpose that scatters where the kernel's gathers.
#pragma once

#include "model/equation.hpp"
#include "model/reference.hpp"

namespace adhex::model::reference {

/// `cells` own the whole grid.
ReferenceResult run_stencil(const Problem& problem, const Equation& equation, const Cells& cells,
                            const ReferenceInputs& inputs, ReferencePass pass);

}  // namespace adhex::model::reference
