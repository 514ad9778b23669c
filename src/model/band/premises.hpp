// Which problems may sleep, as far as that can be told from outside their tiles.
#pragma once

#include <optional>

#include "model/cell_model.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// What the problem's cell model declares, without a least speed if it has gaps or signals.
/// A rough problem's floor is higher, and its wait longer. Nothing if the model's parameters or the
/// threshold vary in space.
std::optional<CellBand> band_of(const Problem& problem);

/// ms, of a problem that has a band. Every cell model's wait is about 27 of them.
double upstroke_of(const Problem& problem);

/// Whether the band has been shown to give a dense run's results for this grid, model and
/// parameters. No beat may have receivers, and the blocks must suit the tiles too. With signals,
/// tiles sleep only ahead of the front.
bool may_sleep(const Problem& problem);

}  // namespace adhex::model
