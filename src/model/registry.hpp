// How a model joins equations().
#pragma once

#include <variant>

#include "model/monodomain.hpp"
#include "model/stencil_equation.hpp"

namespace adhex::model {

using CompiledModel = std::variant<CompiledCell, CompiledStencil>;

/// A hash of the headers that a model is compiled with. A plug-in's must equal the engine's.
std::string_view interface_hash();

/// Adds a model under `version`, in place of its own. Call it before any other thread starts.
/// Throws a bad-input Failure if its name is taken, if a name in it can't serve in a job, or if
/// one of its claims is false.
const Equation& install(CompiledModel model, std::string_view version);

/// Whether this program has the model without a plug-in.
bool is_built_in(std::string_view name);

}  // namespace adhex::model
