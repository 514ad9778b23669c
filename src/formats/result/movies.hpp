// What a result's folder says of a beat's frames.
#pragma once

#include <string>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::formats {

/// In ms.
Values frame_times(const model::Problem& problem, const model::Beat& beat);

/// ParaView's list of the beat's VTK files, with their times.
std::string pvd_text(const model::Problem& problem, int beat);

}  // namespace adhex::formats
