// The part of a step that all cell models share: see inflow() in diffusion.hpp.
#pragma once

#include "model/kernel/slice.hpp"
#include "model/vectors.hpp"

namespace adhex::model {

const InflowKernels& inflow_kernels(Vectors vectors, Form form);

}  // namespace adhex::model
