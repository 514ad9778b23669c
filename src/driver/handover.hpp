// Decides which blocks go on where an earlier epoch left them. Any choice gives the same bits,
// since a parcel's values follow from its name. With none kept, the whole job rolls back.
#pragma once

#include "protocol/orders.hpp"

namespace adhex::driver {

/// Keeps each survivor that is in the same beat as the saved step and beyond it, whose log reaches
/// back to it, and whose companions are kept too.
Handover choose_handover(std::vector<sweep::Survivor> survivors, const sweep::Mark& saved);

}  // namespace adhex::driver
