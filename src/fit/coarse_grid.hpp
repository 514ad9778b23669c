// The coarser grid on which a fit takes most of its steps.
//
// A coarse cell lies at the centre of `stride` fine cells along each axis. It has blocks of
// its own, which follow from the job alone. A large job has far fewer of them, since a coarse round
// is so short that the messages between machines set its pace.
#pragma once

#include <optional>

#include "fit/settings.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

inline constexpr int widest_stride = 8;
/// A change of the fields is taken to move the coarse grid's times by this much more than the
/// exact ones, since its long steps slow every front.
inline constexpr double coarse_response = 1.05;

/// Whether the model, its parameters and the unknowns allow a coarse grid.
bool may_coarsen(const model::Problem& problem, const Settings& settings);
/// Whether the objective and the recordings do.
bool suits_coarse_grid(const model::Problem& problem, const Settings& settings);

/// The widest stride at which a front still travels well, or 1. `diffusivity` is a typical cell's
/// least, in mm^2/ms, and `cells` the number that are simulated.
int resolving_stride(const model::Problem& problem, double diffusivity, double cells);

/// For a problem that has its blocks and its time step. `stable_step` is its longest at the fit's
/// bounds, or less.
Coarsening coarsening_of(const model::Problem& problem, int stride, double stable_step);
/// Whether a gradient on that grid costs little enough beside one of `problem`.
bool pays(const model::Problem& problem, const Coarsening& coarsening);

/// Throws a bad-input Failure unless coarsened() can follow it.
void validate(const model::Problem& problem, const Coarsening& coarsening);

/// Each beat's recording is a weighted map there. Its `blocks` are left empty.
model::Problem coarsened(const model::Problem& problem, const Coarsening& coarsening);

}  // namespace adhex::fit
