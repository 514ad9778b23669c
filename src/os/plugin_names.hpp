// A parameter's name is a key in a job file, and names registers, saved items and files. So a
// plug-in's may be none that the engine gives to anything else.
#pragma once

#include "model/equation.hpp"

namespace adhex::os {

/// Throws a bad-input Failure that names the parameter.
void check_parameter_names(const model::Equation& equation);

}  // namespace adhex::os
