// A case's forward run, cell by cell over the whole grid, as diffusion.hpp and band/mask.hpp say.
#pragma once

#include "unit/model/stepped_blocks.hpp"

namespace adhex::model {

/// No axis may be periodic.
Samples plain_crossings(const TissueCase& given);

}  // namespace adhex::model
