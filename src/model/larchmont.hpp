// The Larchmont run, and its stand-ins on other grids. Every input is a function of the seed and
// the global cell, so each node makes its own blocks' inputs and nothing is uploaded.
//
// Whatever the shape and the step count, a front is still travelling at the last step: a smaller
// grid gets fewer pacing sites, and one that a single front would cross too soon is paced late.
#pragma once

#include <cstdint>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::model {

inline const char* const larchmont_model = "mitchell-schaeffer";
inline constexpr Index larchmont_shape{1024, 1024, 512};
inline constexpr int larchmont_steps = 4000;
/// About the mm/ms of its fronts along each axis.
inline constexpr Point larchmont_front{0.38, 0.31, 0.215};
inline constexpr double larchmont_front_along = 0.446;  ///< The same along its fibres.

/// The fibre in a layer along z. Its angle to x goes from -60 to 60 degrees.
Point larchmont_fibre(int layer, int layers);

/// A gradient job, without `blocks`. `block_counts` is set only for larchmont_shape. Each beat
/// is paced from other sites.
Problem larchmont_problem(Index shape, int steps, std::uint64_t seed, int beats = 1);

/// Owned vectors of sigma_l, sigma_t, fibre_x, fibre_y, fibre_z and each beat's map. The
/// conductivities are at most 0.35 S/m, and also serve as a fit's first guesses.
Fields larchmont_inputs(const Problem& problem, const Cells& cells, std::uint64_t seed);

/// A fit to planted fields starts from these conductivities, in S/m. The planted ones are within
/// planted_contrast of them.
inline constexpr std::array<std::pair<const char*, double>, 2> planted_guess{
    {{"sigma_l", 0.28}, {"sigma_t", 0.07}}};
inline constexpr double planted_contrast = 0.25;

/// Owned vectors of the planted conductivities. Each has a smooth pattern of its own, or with
/// `one_factor` both have the same.
Fields planted_fields(const Cells& cells, std::uint64_t seed, bool one_factor);
/// Adds a recording's noise, of 0.2 ms, to an owned vector of times.
Values with_noise(Values times, const Cells& cells, std::uint64_t seed);

}  // namespace adhex::model
