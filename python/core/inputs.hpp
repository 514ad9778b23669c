// The engine's readers of job files, arrays, tables and units, for values in Python's memory.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>

#include "formats/arrays/conventions.hpp"
#include "grid/grid.hpp"

namespace adhex::python {

struct Input {
  formats::ArrayPtr array;
  std::optional<Grid> grid;      ///< Of an earlier result's field.
  formats::ArrayPtr unlabelled;  ///< As it was before its labels were applied, to save it.
  formats::Metadata metadata;    ///< What described that.
};

void bind_inputs(pybind11::module_& module);

}  // namespace adhex::python
