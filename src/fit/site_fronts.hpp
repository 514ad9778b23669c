// Whether each of a beat's several stimuli starts a front. If one stops firing, the others' fronts
// still reach every point, so the beat's own Front does not show it.
//
// Two thin shells of cells surround each site. Its own front comes to the inner one first, and any
// other front to the outer one. A site without a front of its own has failed, unless the other one
// came too soon for it to fire. Then it is needless, and a fit may make it so. A third shell
// further out gives the front's speed, and so tells whether it lingered before it left the site.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "fit/front.hpp"
#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

inline bool has_several_sites(const model::Beat& beat) {
  return beat.timed() && beat.stimuli.size() > 1;
}

/// Sources move, and a heart's fit may try other amplitudes.
bool stimuli_may_change(const model::Problem& problem, bool in_fit);

/// A region has no outline, so its shells follow from each cell's nearness to it. That is 1 in the
/// region, and falls along the shortest way through the tissue, to 0 beyond the last shell.
///
/// This spreads a padded vector of it as far as the block sees. It is complete once that has
/// followed each of nearness_fills() fills of the ghosts.
void spread_nearness(const Cells& cells, Values& nearness);
int nearness_fills(const Cells& cells);
/// The same for a sphere or a box, as an owned vector.
Values nearness_to_outline(const model::Stimulus& site, const Cells& cells);

/// Writes how early one block's cells in the shells of one of several sites were activated. `leads`
/// has a place for each shell of each beat, and the greatest of any block counts. `times` is an
/// owned vector, as is `nearness`, which only a region needs.
void note_leads(const model::Problem& problem, int beat, std::size_t number, const Cells& cells,
                const Values& times, const Values& nearness, Values& leads);

/// One for each stimulus, or none if the beat has only one, or yields no times. The reach is 1 if
/// it fired, a little less if its front lingered, and else 0. It is optional if it is needless, or
/// is an entering front.
std::vector<Front> site_fronts(const model::Problem& problem, int beat,
                               std::span<const double> leads);

/// Whether it has failed, or nearly so.
inline bool is_weak(const Front& site) {
  return site.reach < 1 && site.state != Front::State::optional;
}

}  // namespace adhex::fit
