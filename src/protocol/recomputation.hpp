// What a gradient loses by having less than ample memory.
#pragma once

#include "protocol/footprint.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex {

/// What a node with `memory` has for checkpoints and tape, if its blocks need `needs` together and
/// so many of them are encoded at once.
schedule::Budget budget_of(const Job& job, const Footprint& needs, std::uint64_t memory,
                           std::uint64_t at_once);

/// An evaluation's time within these budgets, over that of one which recomputes each round once.
/// It is 1 if nothing fits.
double slowdown(const schedule::Segments& preferred, int save_every,
                std::vector<schedule::Budget> budgets);

}  // namespace adhex
