// Which leads a fit holds out. One that is a sum of fitted leads would test nothing, as is the case
// with any of an ECG's six limb leads while two others are fitted.
#pragma once

#include <optional>
#include <vector>

#include "model/problem.hpp"

namespace adhex::setup {

/// Those that are drawn, but each that is such a sum gives way to one that
/// tests something. `recorded` has the leads with any value, in order. Nothing if the draw stands.
std::optional<std::vector<int>> held_out_leads(const model::Beat& beat,
                                               const std::vector<model::Lead>& leads,
                                               const std::vector<int>& recorded);

}  // namespace adhex::setup
